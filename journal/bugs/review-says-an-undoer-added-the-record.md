# `review` said that an undoer had added a record

**Found by** a trial of the fixes.

**How it showed.** A patch saved a record that had been deleted before `--since`. Another member deleted it, and a third undid that.
The record then counted as added by the third. A later put by anyone took that count too.

**Cause.** [The rule that a patch adds no record](review-says-a-corrector-added-the-records.md) left the record without an adder, so
the next whole write or revert became that, though it had found the record there or only given it back.

**Fix.** Only an edit that makes a record live can add it, and a revert gives it back to the patch that had saved it. It costs nothing.

**Test.** `TestReview_CountsARecordAsAddedByThePatchThatSavedIt`.
