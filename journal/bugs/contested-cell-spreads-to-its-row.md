# One contested cell puts the other changed cells of its row in conflict with their own exported values

**Found by** the tests of the clients.

**How it showed.** A colleague imported a table again with one cell corrected. A sheet that changed that cell and another got two conflicts.

**Cause.** The scope left out the whole of the later row.

**Fix.** The scope has every source, and spares the later ones only in the fields that they have changed.

**Test.** `TestUpdateMeetsLaterEdits/in_a_row_that_was_written_again`.
