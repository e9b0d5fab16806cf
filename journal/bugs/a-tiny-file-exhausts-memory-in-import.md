# A file of a few kilobytes took gigabytes to import

Covers `a-tiny-file-exhausts-memory-in-import`.

**How it showed.** A workbook or an archive of 3 kB took over 2 GB before its record was refused.

**Cause.** Only the bytes that were read for a row were bounded, but one text can be used in any number of cells.

**Fix.** A row's bytes are counted as its fields are made, in every format. So are its headings, the values of a Parquet list, the rows that a join gathers for
one record, and the events above it. The nesting of a sheet's XML and of WKB is bounded, and naming or comparing very many columns no longer takes quadratic
time.

**Test.** `TestATextThatIsUsedManyTimesTakesLittleMemory` in `internal/dwc`.

**Cost.** A list of over 4 MiB of measurements may be refused even if no record would have taken it.
