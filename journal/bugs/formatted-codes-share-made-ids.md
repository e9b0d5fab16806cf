# Haul `24-001` replaced haul `23-001`

**Found by** a tester of the fixes to files.

**How it showed.** Of two workbooks under one `--dataset`, the second replaced all records of the first.

**Cause.** Both cells store 1, of which the id is made, and a shared `--dataset` turned the comparison of rows off.

**Fix.** A workbook's rows are compared if their code has changed, so the second is refused until it has an `--id-prefix`. To make ids of the shown code would change those that have been made.

**Test.** `TestCodesThatDifferOnlyInTheirFormat`.
