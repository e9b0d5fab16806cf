# Middling calls starved the copies, and so the large calls

**How it showed.** Found by a test of the shore under load, before any release had it. Three boats synced 2,000 scattered edits without a pause, at four stations of one thread.
No large call ended from 108 s on, until 99 s after that load had stopped. The lag passed 160 s. Nothing was lost or wrong.

**Cause.** [The fix for copies that overtook rows](copies-overtake-rows.md) held them to a crawl beside any epoch's work, and left it to the sequencer to bound their lag by holding large calls.
The small lane is never held. It kept the stations busy and fed the lag, so large calls waited for good.

**Fix.** Only a large epoch's work holds copies to a crawl. Beside small calls they have 4 MB/s, and run freely while the cut is held, or when they are two minutes old.
That alone did not help: each step that had to wait slept for 25 ms, however small, and each yielded the processor. Steps may now run a little ahead of their rate.
And large calls wait only while a large epoch is uncopied, so one gets through for each lag's time at the least.

Without that last rule, on a very busy machine, the lag stayed at 74 to 84 s, and large calls took 56 to 92 s. They took 54 to 131 s at `140bbd08`, with a lag that reached 204 s.

**Tests.** `TestQueue_IsNotStarvedBySmallCallsOrQueries`, `TestQueue_KeepsItsRateInSmallSteps`, and the sequencer's scenario `lag-of-small-calls`.

**Cost.** Small calls and queries share a saturated station with late copies. Such a load still makes large calls many times slower.

**Not explained.** After that run `all_copies` was still false 200 s after the last call, although `verify --all-copies` then passed. The stations were collecting, and may have been
reading copies that no builder had vouched for. No run of the earlier build got that far.

**No test is expected to fail for this,** as the slow large calls and the late `all_copies` show only under a real load.
