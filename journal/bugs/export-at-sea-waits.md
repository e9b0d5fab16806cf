# An export at sea waited out its timeout

**Found by** the test of the fixes to answers.

**How it showed.** An export of a kept area that writes `FILE.origins` took its whole `--timeout` at sea, and then exited 0.

**Cause.** The names of the data sets are in commits that `keep` doesn't bring, and were fetched without asking whether a station answers.

**Fix.** It goes by [the command's one decision](../one-decision-on-the-link.md). The origins then say that they are partial, as they did. It costs nothing.

**Test.** `TestTheOriginsOfAKeptAreaWaitForNoStationAtSea`.
