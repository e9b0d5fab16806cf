# Without a timeout, a slow link passed for none

**How it showed.** A boat needs over 2 s to reach a station, as on a link with a round trip of 0.9 s. Without `--timeout`, its `log`, `history`, `diff`, `conflicts`, `members` and `revert` went by what is aboard.
If they needed more, they said that no station was in reach, and exited 3.

**Cause.** These commands must answer at sea, so they first look for a station. They gave the whole search 2 s, and that takes three round trips.

**Fix.** The 2 s are for the first sign of life, which takes one. That is any byte from a station, or a connection that its machine took from 200 ms away or more. The search then has 15 s (`Peer.probe`).

**Test.** `TestWithoutATimeoutASlowLinkDoesNotPassForNone`. It was expected to fail. Its station now takes 4 s where it took 60, which is more than any command without a timeout waits for a first answer.
On emulated links of 0.9 s, and of 0.6 s with 8% loss, those commands now answer.

**Cost.** If every station is stopped and far away, or answers only pings, those commands wait for up to 15 s before they go by what is aboard. A link that brings nothing at all for 2 s is still none.
