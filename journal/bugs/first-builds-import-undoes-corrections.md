# After an upgrade from folder version 0, the same file overrode corrections

**Found by** the testing of operations.

**How it showed.** Import, patch and delete with the first build; upgrade; import the same file. The patched value and the deleted record were back, each in a conflict.

**Cause.** That build kept no memory of imports, and wrote them as puts.

**Fix.** The upgrade notes where the folder came from. A row that is new to its ledger is then left out if its record still has a part of that member's old put of the very row. The first try missed a pending delete, which is read without the values under it.

**Test.** `imports_of_folder_0` in `TestOldLogInPort`.

**What remains.** The row is a listed conflict, as before, if its record or commit is out of reach, if every field has been written since, or if an earlier build made the upgrade.
