# The question before an undo counted edits, and not differences

**Found by** the second tests of the page, as `undo-all-counts-records-that-are-gone` and `undo-counts-taxa-as-records`.

**How it showed.** A boat added 10 records and deleted 4. Undo all asked "6 records will go. 4 records will be edited", and then
said that another commit's values stood in 4, of an empty atlas. The undo of 3 taxa said that 4 records would go.

**Cause.** The preview counted each id that got an edit, also if a later turn took that back, or it was a taxon's. The page took
what was neither removed nor restored for edited, and what a diff then lacked for another's values.

**Fix.** A preview counts what `diff` will give, by the same comparison: each record at the head against what the turns leave.
It says apart whether the classification changes, and in how many records no turn makes any difference. The page takes every
figure from it, and no longer asks for a diff. A crowded record still counts as edited, as only a root has its shares.
A revert's own `edits` is as it was.

**Cost.** A preview of many commands keeps a second state of each record, in the same bounded memory. The socket's preview has
two more fields. The undo of a cancelled import now has a dry run too.

**Test.** `TestPreview_IsTheDiffThatFollows`, which passed 1,000 seeds, and `web/test/figures.test.js`. One case of `handins`
expected "changes 2 records" where the diff has one. It now expects that, and the other to be told of.
