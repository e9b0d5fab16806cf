# After an undo, `review` said that a corrector had added the records

**Found by** the second tests of the page.

**How it showed.** One boat added 10 records, and another corrected 3. The first's hand-in was undone, which leaves those 3.
They then counted as added by the corrector, and as changed by the boat that had added them.

**Cause.** [Undone commits are left out](review-blames-the-wrong-member.md), so the patch was the first edit to make the record live.

**Fix.** A patch adds no record. It counts for that only if nothing else since the root has made it live, as when it has saved a
record from an earlier delete. That replaces the special case for a patch that beats a delete. It costs nothing.
To drop that author only if no whole write stands mended the first case, and failed the random histories.

**Test.** `TestReview_CountsNoRecordAsAddedByACorrector`, over random histories.
