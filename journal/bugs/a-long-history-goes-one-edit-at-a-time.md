# `history` followed a long trail one edit at a time

Covers a failure of the checker's seed 67018.

**How it showed.** After the total loss, at a load of 120, `history --timeout 2s` took 75 to 92 s on three peers, and 5 s on the station that had kept its store. The checker calls 92 s a hang.

**Cause.** The seed was run with every step timed. The record had about 780 edits, and each took several round trips, one after another: 40 to 70 ms in all, and 36 s, 48 s and over 55 s on the three peers.
No step took a second, until the last, which met a chunk that was lost. So it was making progress throughout, and no timeout was overrun.
The [second try of a parent](history-waits-add-up.md) had nothing to do with it. With 240 edits by six writers and 10 ms for each request, a history took 5.6 s with that try and without.

**Fix.** Once a trail has 32 edits, up to eight of its branches are followed at once. That history now takes 2.4 s, and the seed passed three times.
But only one of those runs had a long trail, and it took 10, 35 and 38 s: a seed doesn't decide what is lost.

**Test.** `TestALongHistoryFollowsSeveralBranchesAtOnce` in `internal/atlas`.

**Cost.** Up to eight requests share the link, so each may wait longer for its first answer.

**What stays.** The time still grows with the edits, and those of a single writer are still followed one by one. On a machine that is busy enough, the checker may again take that for a hang.

**Why that is no bug.** `--timeout` bounds the time without progress, and each of those steps brought an edit that the answer needs. The answer was right, and no promise bounds the time of a command that is getting somewhere.
The 90 s are the checker's own limit. Such a history ends, as it reads each edit once, and it is only as slow as the machine: one of 781 edits by three boats took 1.3 s on a fresh boat, as processes on a machine with a load of 40.
What would be a bug is a long history that waits on after its peers have fallen silent. That was tried, and [found](edits-aboard-renew-a-historys-timeout.md).

## Attempts to break it
A throw-away random test compared the trace with the search of all commits 3,300 times, over imports, reverts and commits on older roots. They had the same edits in the same order, but those trails were under 32 edits. The long one above had all 781.
