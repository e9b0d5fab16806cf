# A sheet's edit beside undos of a redone row left a stump

**Found by** the testing of edits and merging.

**How it showed.** A row was undone and redone. A sheet added a cell while it was undone, redone and undone again. The record then had only
that cell, and no conflict.

**Cause.** A redone row yields to any edit that names it. So a patch that spares one of its values named no row at all.

**Fix.** Such a patch names the undo that the row answers for. That holds the row, and doesn't make it yield. The merge rule is unchanged. A
row that only an edit keeps alive may have no such name.

**Test.** `TestUndo_BesideASheetsEditOfARedoneRowShowsThatRow`.
