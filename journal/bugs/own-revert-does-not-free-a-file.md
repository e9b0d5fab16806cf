# A member's own revert did not free its file

**Found by** the testing of edits and merging.

**How it showed.** Another member had undone an import. Its author then reverted it too, and imported the file again, which added nothing.

**Cause.** The ledger learns of a revert only for the ids that it edits, and this one had nothing left to edit.

**Fix.** The revert of one's own import writes a `seen` for each record that is as it should be already. If one of two such reverts is
redone, the ledger is in doubt, and the next import writes those rows again.

**Test.** `TestRevert_OfOwnImportFreesRowsThatWereGoneAlready`.
