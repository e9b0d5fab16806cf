# A redo beside a narrower row left fields undone, and listed nothing

**Found by** the random histories of `test/oracle`, with the seed 2014.

**How it showed.** Another member had imported the id again, with equal values in fewer fields.

**Cause.** Only fields that had been written since were compared with what they had been.

**Fix.** All that the target changed are.

**Test.** The sequence `a_redo_beside_a_narrower_row_lists_what_it_leaves`.
