# `repair` left older roots alone if it could not mend the head

**How it showed.** With part of the newest root and its commits lost, `repair` exited 3. Tagged roots whose commits were all there stayed unreadable, for good on a station that was not serving.

**Cause.** It stopped there on purpose, as searching for what hundreds of older roots lack [took minutes](repair-outlives-its-timeout.md).

**Fix.** It goes on, but asks only the likely holders. Then it replays or rebuilds the other roots, oldest first, until all have been tried or the failures have used up its timeout (`mendTheRest`). It still exits 3.

**Tests.** `TestARepairThatCannotMendTheHeadStillMendsOlderRoots`. The test that pinned the old rule is now `…SaysSoWithoutSearchingForOlderRoots`, with 200 hopeless roots in place of one, and counts the searches.

**Cost.** Such a repair may fail at one more rebuild before it ends. If many roots can't be mended, it may stop before a later one that could.
