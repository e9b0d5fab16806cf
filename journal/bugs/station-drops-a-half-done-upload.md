# A station drops a half-done upload

**Found by** a test of boats and links.

**How it showed.** With collections ashore between them, limited syncs sent the same first block for ever.

**Cause.** Nothing named the whole blocks of a run that had not all arrived, so they had ten minutes.

**Fix.** The station lists the runs of each member's last broken upload for 30 days, and keeps what it has of them
unless its disk is full: see [what a cut sync keeps](../what-a-cut-sync-keeps.md).

**Test.** `TestLimitedSyncsFinishAnUploadThoughTheStationCollects`.
