# Reverting a rescue and its repetition leaves the first one's edits

**Found by** the testing of these fixes, before they were released.

**How it showed.** A file was committed, and again once its past had arrived. Reverting the second and then the first left the edits of the records that were copied twice, mostly as conflicts. Nothing is lost.

**Cause.** [A revert leaves a record alone that has a second copy](revert-of-reordered-rescue-deletes-anothers-record.md), even if that copy has been undone.

**Fix.** The revert reads the record at the second copy's parent. It leaves the record only while the target's values stand in place of one that it finds there, and that the target never saw.
A delete that came before its record is now taken back too. Asking whether the second copy still holds values was tried first. It left the records in which that copy had changed nothing, as its revert skips those.

**Cost.** One more read of each record that was copied twice. If that root is collected, the record is left and listed.

**Test.** `TestRevert_OfARescueAndItsRepetition`
