# `members` waited for the one station that it had asked

**How it showed.** In [the check of the promises](../promise-checker.md), two of six stations were cut off just after a boat began `members --timeout 3s`. It exited 3, with a true list of those that the boat knew.

**Cause,** by the code, as that run has no trace. `Directory.Ashore` tries another station only once the first has failed, and a cut can take longer than such a timeout to notice.

**Fix.** If nothing has come after half the timeout, a boat asks another station beside the first, and one more after each further eighth. It takes the first list.
Each of them needs enough witnesses, as before. Only `members` does this, as `Ashore` also serves requests that write.

**Test.** `TestAListOfMembersDoesNotWaitForTheOneStationThatWasAsked` in `internal/directory`. It is the known bug's test with the same check, and fails without the fix.
Its timeout is 20 s instead of 2 s, so that a busy machine can't fail it. With 2 s and six stations, the list came after 1.2 s if one was silent, and after 1.4 s if two were. The recording was not made again.

**Cost.** Up to four more requests while a station is silent. They linger a quarter as long, so they may lack the last calls that a slow station took.

## A station that fell silent in the middle of the list
**How it showed.** A station sent the start of a long list and no more. `members` exited 3, although two of three stations were up.

**Cause.** The boat looked once, at half the timeout. If anything had come by then, it never asked another station.

**Fix.** It looks at every eighth, and asks another once nothing has come for half the timeout. After a part has come it waits 1.25 s at least, as a long message is reported only once a second.

**Test.** `TestAListOfMembersDoesNotWaitForAStationThatFallsSilentHalfWay`, which fails without the fix.

**Cost and limits.** The second list starts from its beginning, and is progress only once it is further than the first. So it has the rest of the timeout to get there, and otherwise `members` exits 3 as before.

## Attempts to break it
With six stations as processes. Nothing broke.

- Fifteen times a new member joined, and two to five stations were paused up to 30 ms into three calls of `members --timeout 2s`, two of them on one serving boat. All ran with the race detector, which found nothing.
  The nine calls with two stations paused exited 0, and each listed as many members as had joined. The others exited 3, within 2.6 s.
- Each of the 20 sets of three stations was paused in turn. A boat got the whole list for the ten sets that leave three witnesses, within 1.6 s, and exited 3 for the rest. So did a build without the fix.
- Slow links, and a cut in the middle of a long list, were not tried.
