# A small commit outlived the leaf under it

Covers `crash-after-patch-stops-offline-reads` and `kill-leaves-kept-area-unreadable`.

**How it showed.** A boat patched a record that it had to fetch, and was killed. At sea every query then exited 3.

**Cause.** A small commit synced only the journal, unless it began a run. The record's leaf was still in the store's buffer.

**Fix.** A boat syncs the store before every small commit. A station can fetch the leaf again, and goes on as before.

**Test.** `TestTheLeafUnderASmallCommitSurvivesAPowerCut` in `internal/atlas`.

**Cost.** A second fsync, if anything was fetched or noted since the last. A script of commits that fetches nothing pays nothing.
