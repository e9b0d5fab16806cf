# A rescued revert deleted many records of others without asking

**Found by** the testing of edits.

**Cause.** `ask` counted puts, patches and deletes, but no restores.

**Fix.** A restore of a whole record counts as the patch or delete that it comes to.

**Test.** `TestRescue_AsksBeforeARevertDeletesOthersRecords`
