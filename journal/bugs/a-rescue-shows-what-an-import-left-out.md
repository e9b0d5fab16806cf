# A rescue showed a field that an import had left out

**How it showed.** A boat patched a field into a record, and then imported a corrected row without that field. Aboard, the field was absent and in conflict. After `pending --edits` was committed elsewhere, it was shown, with no conflict.

**Cause.** A rescue makes its sides concurrent. The import then displaces nothing of the other sides', and stores no value for a field that it lacks.

**Fix.** One more side unsets such fields, on the root of the edit that wrote them. If another import wrote one, it is still shown, and no value is lost.

**Test.** `TestARescueKeepsTheConflictOfAFieldThatAnImportLeftOut` in `internal/atlas`.

**Cost.** One more line for such a record, and one more commit for the rescue.

## Attempts to break it
A throw-away random test rescued 1,200 heads with imports, reverts and commits on older roots, and compared records and conflicts with the boat's. Before the fix 2% showed other records, and since then none.
2% have other conflicts. In those that were read, a value that had been replaced was in conflict again: a side is made on the settled root under its parent, and the undoing of a delete is left out once all of it is written over.

**Broken, and fixed.** That side was at first made on the head's base. If the edit had been made on an older root, it replaced a settled value that the edit had not seen. Season 4034 of `TestNoCommandMakesAValueVanish` found that
(`TestARescueOfAFieldThatAnImportLeftOutKeepsASettledValueOfIt`).

Another random test made about 4,000 rescues after patches and puts on older roots, imports with and without a field, reverts, swaps and repairs. No value vanished that the boat or the station had, and that no edit had replaced.

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
