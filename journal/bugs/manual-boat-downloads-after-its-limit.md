# A manual boat downloads after its limit

**Found by** a test of boats and links.

**How it showed.** After `sync --max-bytes 30kB` had ended, a manual boat carried 60 kB more.

**Cause.** Any serving boat looked up authors in the background, outside the limit and the count.

**Fix.** Only a boat that syncs by itself does so, and not under a limit. Any other does it within its sync, which takes
two more round trips, and doesn't do it after a query.

**Test.** `TestAManualBoatLearnsItsAuthorsWithinItsSync`.
