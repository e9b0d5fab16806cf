# Undoing a put brought back a field that another member had reverted

**Found by** the testing of edits.

**How it showed.** The value was back, with no conflict and nothing listed.

**Cause.** The other revert's null stood alone, as the put had removed the value too, and a lone null counted as no change.

**Fix.** A revert's null in the row that the target replaced counts as written since. The field stays away, and is listed. A put that is undone beside another also brings back the marks of the undone rows that it had removed.

If the other revert restored values, and those were reverted in turn, the earliest ones waited behind the put. Its revert dropped them, and so showed the undone value alone.
It now brings them forward, as it does in a record that has been written since.

**What remains.** Beside values that the other revert restored, the undone one comes back too, as a listed conflict. To leave it out would take the headers of later reverts.

**Test.** `undone_put_beside_the_revert_of_a_patch` in `test/editcheck`, and `TestUndo_OfAPutBesideRevertsOfWhatItReplaced`.
