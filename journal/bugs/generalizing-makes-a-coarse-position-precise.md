# A position that was rounded to a degree already is published as sure to a few kilometres

**Found by** a reading of other projects' public reports.

**How it showed.** A position in whole degrees was published as sure to 6 km.

**Cause.** Only the stated uncertainty was added to the cell's.

**Fix.** Its precision, digits and shape count too. If only words tell of it, no uncertainty is given. See [failing
closed](../failing-closed.md).

**Test.** `TestAGeneralizedRecordKeepsOnlyPlainValues`.
