# `review` from a collected root gave wrong counts

**Found by** the list of known bugs.

**How it showed.** It exited 0 with a warning, and counted a replaced record as added and an undone edit as a change.

**Cause.** Without the earlier root, it guessed from the records as they are now.

**Fix.** It is refused, as `diff` is. The last published root is tagged, so the usual review is not affected. `log` and `revert --author` still
take a collected root. To rebuild the earlier records would mean reading every commit, and was not tried.

**Test.** `TestAHandInSinceACollectedRoot`.
