# A second voyage, sheet or pipe replaced the first

**How it showed.** `IN2019_V03.csv` replaced the records of `IN2019_V01.csv`, with exit 0 and no conflict. So did a workbook's second sheet, and a second file
that came through `/dev/stdin` or `<(…)`. Found by the tester of the clients and connectors.

**Cause.** Ids are made of the file's name without its version or sheet, and a pipe was called `stdin` or `63`. The second table passed for a correction.

**Fix.** No id changes. The import log keeps a hash of the version and sheet with each such row, and an import that would change or remove the row of another is refused,
until `--dataset` names a new data set or the shared one. `--replace` is not refused. A pipe names no data set, like `-`.

**Tests.** `TestATableIsNotTakenForACorrectionOfAnother` and `TestAPipeNamesNoDataSet` in `internal/dwc`.

**Cost.** Socket 7, and 4 bytes more for such an entry of the log. A real new version, `catch-v2.csv`, needs `--dataset catch`. So does a correction of a file with a version
or of a named sheet, if an older build or another copy of the folder imported it.

**Limits.** `2024/catch.csv` and `2025/catch.csv` are still one table, as documented: that can't be told from a corrected copy. What an older build imported has no version
in the log, so a file without one may still replace it.
