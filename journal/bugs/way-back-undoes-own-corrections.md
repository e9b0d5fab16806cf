# A boat's corrections of its own work were undone by another's way back

**Found by** the tests of the operator's tools, at `8c1e1ecc`.

**How it showed.** Y had X's pending reverts and deletes from a file, and X's earlier commits only in its lost base. Y copied the later ones first. X then copied the earlier, and had 7 conflicts with itself. Rescues by hand after a restore did the same.

**Cause.** A replay skipped any edit of which the head had a copy, even one that had not seen what it corrects.

**Fix.** Such an edit is [copied again](../rescue-without-a-call.md#copies-that-came-early).

**Test.** `TestRevoke_TheWayBackKeepsTheOrderOfCorrections`, `TestRevoke_ARevertedCorrectionIsNotPutInOrder`.
