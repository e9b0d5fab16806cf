# Undoing two concurrent edits leaves their field empty

**Found by** a new law of undoing, that a record stays whole, and repeated with a station and a boat.

**How it showed.** One member patched a count, and another changed it by a sheet with no root. Once both were undone, the record had
no count. After some undos of puts and imports it had no field at all.

**Cause.** The first undo puts the old value behind the other edit. The second passed over it, as the sheet had spared that value, and so
seemed to have nothing to bring back. Made apart, neither undo said that its commit was undone, so the value waited for ever. And
the nulls that do say so came to count when their row was redone, and passed for a removal.

**Fix.** An undo brings back all that waits behind its target, unless it writes that anyway. It leaves those nulls beside any rival, and
they wait behind their own commit. [The laws](../laws-of-undoing.md#a-record-stays-whole) have the figures.

**Cost.** An undo beside a concurrent edit stores a null for each such field.

**Test.** `TestUndosOfConcurrentEditsBringBackWhatWasBefore`, and the law in `TestLaws_InEveryShortHistory`.
