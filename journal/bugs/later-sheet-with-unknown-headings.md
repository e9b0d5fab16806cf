# A later sheet with unknown headings was left out

**Found by** the tests of files.

**How it showed.** A second sheet under `Art`, `Datum`, `Breite` was listed as not read, with exit 0.

**Cause.** A sheet counted only if it was recognised.

**Fix.** [A sheet is passed over only if it plainly has no records](../other-tables.md).

**Test.** `TestOtherTables`.
