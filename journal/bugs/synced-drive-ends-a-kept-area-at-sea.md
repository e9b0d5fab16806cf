# After a synced drive's conflict, a kept area can't be read at sea

**Found by** an attempt to break [the fix that keeps both heads](synced-drive-takes-a-laptops-own-commits-out-of-its-head.md), which has caused it.

**How it showed.** Two laptops imported rows, and one synced. Once the drive had run, the query of an area that both keep exited 3 until port.

**Cause.** One copy's pending edits now lie over the other's later root. Neither has fetched that root's leaves of the edited records.

**Why it is open.** To leave those edits carried, as before, gives the laptop that saved them a wrong answer with exit 0, and nothing in
the folder says which laptop this is. In general no rule can answer. Take two later roots that differ only in a third member's record
with the pending edit's id, outside the area. The laptops hold the same leaves of both, and the record shows differently. Only where
every commit between the two roots is aboard, as in the test, could the leaves be built. That is not so once anyone else has
synced, and was not built.

**In port,** a first `sync --quick` failed as well, as the root stayed and nothing fetched those leaves. A sync that can't read what is kept now does, if they are few.

**Tests.** `TestSyncedDrive_AQuickSyncMendsAKeptArea`, `TestKnownBugASyncedDriveCanEndAKeptAreaAtSea`.
