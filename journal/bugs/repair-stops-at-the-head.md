# `repair` left older roots alone if it could not mend the head

**How it showed.** With part of the newest root and its commits lost, `repair` exited 3. Tagged roots whose commits were all there stayed unreadable, for good on a station that was not serving.

**Cause.** It stopped there on purpose, as searching for what hundreds of older roots lack [took minutes](repair-outlives-its-timeout.md).

**Fix.** It goes on, but asks only the likely holders. Then it replays or rebuilds the other roots, oldest first, until all have been tried or the failures have used up its timeout (`mendTheRest`). It still exits 3.

**Tests.** `TestARepairThatCannotMendTheHeadStillMendsOlderRoots`. The test that pinned the old rule is now `…SaysSoWithoutSearchingForOlderRoots`, with 200 hopeless roots in place of one, and counts the searches.

**Cost.** Such a repair may fail at one more rebuild before it ends. If many roots can't be mended, it may stop before a later one that could.

## Attempts to break it
**It brought back the endless repair.** In the checker's seed 67018, after the total loss, `repair --timeout 2s` was still running after 92 s on two stations. Each had failed to mend the head, and then rebuilt about 300 older roots,
each from all its commits. Only failures were counted against the timeout, and these all succeeded.

Now a repair that is sure to exit 3 begins no further root once it has spent its timeout on making them. It always finishes one, so a repeat gets further. Without `--timeout` it does them all, as does a serving station's own upkeep.
The test is `TestARepairThatHasFailedSpendsOnlyItsTimeoutOnOlderRoots`.

**The changed test** is as strict for what it now pins. With the limit on searches taken out, or the early end of the first pass, it counted 51 to 93 searches where it allows 12.
