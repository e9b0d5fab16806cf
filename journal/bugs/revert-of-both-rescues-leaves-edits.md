# Reverting a rescue and its repetition leaves the first one's edits

**Found by** the testing of these fixes, before they were released.

**How it showed.** A file was committed, and again once its past had arrived. Reverting the second and then the first left the edits of the records that were copied twice, mostly as conflicts. Nothing is lost.

**Cause.** [A revert leaves a record alone that has a second copy](revert-of-reordered-rescue-deletes-anothers-record.md), even if that copy has been undone.

**Fix.** None: it is open. That fix stays, as its bug deleted another member's record. Commit `350ad296` has another, which undoes both in that order.

**Test.** None.
