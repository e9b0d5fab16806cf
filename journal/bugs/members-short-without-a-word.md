# `members` gave a short list, and said nothing

Covers `members-short-without-a-word`, and `TestNamesAndSharedTagsReachAStationThatWasAway` of `tests-fail-on-a-busy-machine`.

**How it showed.** A station that had been down while a boat joined, and could not reach the others, left that boat out and exited 0.

**Cause.** It gave the other stations 3 s, whatever the timeout, and did not count how many had answered. The test met the same on a busy machine. Run 40 at a time on one core, it failed
so four times: the station that had just restarted heard no other within 3 s, and gave the list without the times of the calls.

**Fix.** The list is whole only if half the witnesses have answered and have caught up. It is asked for again until the timeout; then what is known is printed, with exit 3.
The other stations, which know when members last called, get a third of the timeout, up to a minute.

**Tests.** `TestAStationThatIsCutOffSaysThatItsMembersMayNotBeAll`, and `TestOnlyWitnessesThatHaveCaughtUpCount` in `internal/directory`.

**Cost.** `members` needs half the witnesses. Stations ask each other by a new method, `directory.calls`, and protocol 3 adds `Linger` to the request.

## Attempts to break it
With four stations of five down, a boat joined at the fifth. Then that one was paused and the four came back: `members` there left the boat out, and exited 0.
The four can't tell it from a station that is merely down. So `join` now needs most witnesses, of which `members` hears at least one (`TestNobodyJoinsInACutOffHarbour`).
The cost is that a cut-off harbour admits nobody.
