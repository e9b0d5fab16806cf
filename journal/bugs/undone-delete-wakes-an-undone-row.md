# Undoing a delete brought back the values of an undone row

**Found by** the oracle of edits, as one of [three faults of undone rows](undone-rows-are-misjudged.md).

**How it showed.** Two members add one record apart, both undo that, and someone has edited one of the rows. The record is deleted, and the delete undone.
It then showed the fields of both rows. The oracle had met this beside a record from before protocol 7, but it needs none.

**Cause.** A deleted record has no undone row that counts, so the revert wrote that row's stamp again, and removed all others. An undone source with no stamp is taken for a patch of the row that counts.

**Fix.** If no row will stand, such a revert also names the fields of the undone rows, which so go whole. The model does the same.

**Test.** `TestRevert_OfADeleteWakesNoOtherUndoneRow`, and the oracle's sequence `undone_delete_wakes_no_undone_row`.
