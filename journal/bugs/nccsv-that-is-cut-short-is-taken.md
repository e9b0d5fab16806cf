# An NCCSV file that was cut short was taken

**Found by** the testing of the known list.

**How it showed.** A download that ended at the end of a line was imported with exit 0.

**Cause.** Nothing asked for `*END_DATA*`.

**Fix.** A file without that line is refused.

**Test.** `TestNCCSV`.
