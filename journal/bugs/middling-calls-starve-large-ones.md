# Middling calls starved the copies, and so the large calls

**How it showed.** Found by a test of the shore under load, before any release had it. Three boats synced 2,000 scattered edits without a pause, at four stations of one thread.
No large call ended from 108 s on, until 99 s after that load had stopped. The lag passed 160 s. Nothing was lost or wrong.

**Cause.** [The fix for copies that overtook rows](copies-overtake-rows.md) held them to a crawl beside any epoch's work, and left it to the sequencer to bound their lag by holding large calls.
The small lane is never held. It kept the stations busy and fed the lag, so large calls waited for good.

**Fix.** Only a large epoch's work holds copies to a crawl. Beside any other they go faster once they are 30 s old, and freely while the cut is held, or when they are two minutes old.

**Test.** `TestQueue_IsNotStarvedBySmallCallsOrQueries`.

**Cost.** Small calls and queries share a saturated station with late copies.
