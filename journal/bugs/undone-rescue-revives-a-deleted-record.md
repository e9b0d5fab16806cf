# The revert of a rescue revived a deleted record

**Found by** the testing of this round's fixes.

**How it showed.** A boat patched and replaced a record that the station deleted meanwhile. After the rescue and its revert the record was
alive, in conflict.

**Cause.** [Reverts in turn](../reverts-in-turn.md) first read each copy on its own parent, which lacked the delete.

**Fix.** Each copy is read on the head that it was added to, with the copies before it. A revert by hand of such a put, or `revert
--author`, still brings the record back in a conflict.

**Test.** `TestRescue_IsUndoneToTheHeadThatItWasMadeOn`.
