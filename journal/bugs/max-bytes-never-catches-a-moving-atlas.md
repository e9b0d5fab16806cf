# A limited sync never catches a moving atlas

**Found by** a test of boats and links.

**How it showed.** While others made a few edits between them, 25 limited syncs did not move the head.

**Cause.** Each aimed at the newest root, and a segment that had been made for an earlier one counted for nothing.

**Fix.** A limited sync first finishes the move that was cut short: see [what a cut sync
keeps](../what-a-cut-sync-keeps.md).

**Test.** `TestLimitedSyncsFinishARefresh`.
