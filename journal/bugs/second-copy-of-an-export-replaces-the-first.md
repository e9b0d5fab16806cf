# The second copy of an export replaced what the first had written

**Found by** the testing of the known list.

**How it showed.** Two people changed one cell in their copies. One folder imported both, and had only the second value.

**Cause.** A sheet's earlier commits were noted under the export's root alone.

**Fix.** They are noted under the root and the file's path, or an upload's name. So a sheet that is renamed, or comes
through a pipe, conflicts with its own earlier import where it differs. A copy that is saved over the first still passes
for it, as nothing tells that from editing it again.

**Test.** `TestUpdate_TellsCopiesOfAnExportApart`.
