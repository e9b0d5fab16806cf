# A flipped bit in a temporary file was served and saved

**Found by** the test of the operator's tools.

**How it showed.** `export` wrote a wrong record with exit 0, and `import --events` saved a wrong value.

**Cause.** The spools of answers and imports had no checksums, unlike the sorter's files.

**Fix.** Both kinds of spool write to a `scratch.File`, which has a checksum in memory for each 4 KiB, and fails a read that differs.

**Cost.** A thousandth of the file in memory. A join that has spilled reads 4 KiB for a lookup, and read 1. An answer that is being printed
when the damage is met has printed its sound start, and exits 1.

**Test.** `TestSpool_givesNoDamagedByte`.
