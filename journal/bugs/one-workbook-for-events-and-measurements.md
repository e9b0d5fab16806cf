# A workbook's sheet of events was taken for its measurements

**Found by** the tests of disks and files, as a lead.

**How it showed.** With one workbook for `--events` and `--measurements`, each record got its event as a measurement.

**Cause.** Both options read the first sheet.

**Fix.** Each takes the sheet that has its headings, and refuses a workbook with several or none.

**Test.** `TestOtherTables_areJoinedAndChangeNoID`.
