# Without a timeout, a slow link passed for none

**How it showed.** A boat needs over 2 s to reach a station, as on a link with a round trip of 0.9 s. Without `--timeout`, its `log`, `history`, `diff`, `conflicts`, `members` and `revert` went by what is aboard.
If they needed more, they said that no station was in reach, and exited 3.

**Cause.** These commands must answer at sea, so they first look for a station. They gave the whole search 2 s, and that takes three round trips.

**Fix.** The 2 s are for the first sign of life, which takes one. That is any byte from a station, or a connection that its machine took from 200 ms away or more. The search then has 15 s (`Peer.probe`).

**Test.** `TestWithoutATimeoutASlowLinkDoesNotPassForNone`. It was expected to fail. Its station now takes 4 s where it took 60, which is more than any command without a timeout waits for a first answer.
On emulated links of 0.9 s, and of 0.6 s with 8% loss, those commands now answer.

**Cost.** If every station is stopped and far away, or answers only pings, those commands wait for up to 15 s before they go by what is aboard. A link that brings nothing at all for 2 s is still none.

## Attempts to break it
A boat that was not serving ran `history` without a timeout over an emulated link, in this build and in `56b416f`. The times, in seconds:

| At the station's address | 10 ms away | 600 ms away | That, in `56b416f` |
|---|---|---|---|
| Nothing, as the link is cut | 2.0 | 2.0 | 2.0 |
| A closed port | 0.0 | 0.6 | 0.6 |
| A portal that answers in HTTP | 0.0 | 1.2 | 1.2 |
| A portal that takes connections and says nothing, or a stopped station | 2.0 | **10.0** | 2.0 |

So a boat at sea still answers at once, and so does one behind a portal on its own network. The last case is the cost above: until a dial has run out of time, it can't be told from a lossy link.
The test fails if the probe ends at 2 s. No test has a station that is far away, as loopback has no long round trip.
