# `history` left out an original that settled after its copy was corrected

**Found by** the recorder.

**How it showed.** `log` listed two settled edits of a record, and `history` exited 0 without them.

**Cause.** The trail goes by the sources in a record's states. The rule for copies empties an original as it arrives,
and the parent of the correction never held it. So no state names it, nor what only it replaced.

**Fix.** A trail with a rescued copy is not whole. The commits are then searched, as when old roots are collected.
Following each copy to its original would cost less, but would miss a second copy that was emptied likewise.

**Cost.** That search, for rescued records only. At sea their history is called a part, and exits 3.

**Test.** `TestHistory_ListsAnOriginalThatSettlesAfterItsCopyWasCorrected`.
