# Undoing a put brought back a field that another member had reverted

**Found by** the testing of edits.

**How it showed.** The value was back, with no conflict and nothing listed.

**Cause.** The other revert's null stood alone, as the put had removed the value too, and a lone null counted as no change.

**Fix.** A revert's null in the row that the target replaced counts as written since. The field stays away, and is listed. A put that is undone beside another also brings back the marks of the undone rows that it had removed.

**What remains.** If the other revert restored values and a put had replaced its target, the three states don't say which commit was undone. Only the headers of all later commits could, and a revert reads none of those.

**Test.** `undone_put_beside_the_revert_of_a_patch` in `test/editcheck`. `TestKnownBugUndoingAPutBringsBackAnUndoneOne` has what is left.
