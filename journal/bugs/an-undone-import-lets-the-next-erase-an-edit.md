# After an import was undone, a later one erased another member's edit

**How it showed.** Another member corrected `x`. A boat imported a wrong file and reverted it, then one that agreed with the correction, then a third. The correction was gone, with no conflict. Found by the tester of the fixes to imports and reverts.

**Cause.** The revert wrote the correction's value again, under the boat's own dot. Once the record was just the row that had last been imported, the next import replaced all of that member's values.

**Fix.** It spares the values of an import's revert, unless the import log says that they are an import's (`mayRestore`). It does so too if that commit can't be read.

**Test.** `TestAnEditThatARevertBroughtBackOutlivesAnImportThatAgreedWithIt`.

**Cost.** Such a value becomes a conflict even if it was only an earlier import's, as after two imports were undone in turn and the file before them came again.
