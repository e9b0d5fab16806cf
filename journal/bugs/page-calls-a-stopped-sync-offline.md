# The page called a sync that stopped at its limit "Offline"

**Found by** the tests of the page. The numbers are those of its list of 31 faults.

**How it showed.** With a station up, a sync of 170 kB with a limit of 40 ended in "Offline", with no word of what was left. The limit
that the page suggested was often too small (fault 13). A sync whose station had stopped could not be cancelled (30).

**Cause.** The peer hangs up at the limit, and the page took that for a lost link. Its suggestion was the estimate and a quarter,
but no estimate has the root that the sync itself makes.

**Fix.** The page says that it has hung up, and whether edits are still pending. Only a station can tell how much of them is ashore,
and to ask would pass the limit, so that takes a button. No limit is suggested. The bar of progress has Cancel.

**Test.** `web/test/stopped.test.js`.
