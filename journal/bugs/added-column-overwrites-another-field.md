# An added column overwrote a field with a like name

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** A new column `% cover` in an export was written to the records' `cover`.

**Cause.** Any unknown heading took any field with the same letters and digits.

**Fix.** It does so only if half of its cells have that field's values, or R makes just that heading of the name.

**Test.** `TestColumnsThatAreAddedToAnExport`, in `internal/front/dwc`.
