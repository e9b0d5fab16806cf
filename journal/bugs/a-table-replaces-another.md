# A second voyage, sheet or pipe replaced the first

**How it showed.** `IN2019_V03.csv` replaced the records of `IN2019_V01.csv`, with exit 0 and no conflict. So did a workbook's second sheet, and a second file
that came through `/dev/stdin` or `<(…)`. Found by the tester of the clients and connectors.

**Cause.** Ids are made of the file's name without its version or sheet, and a pipe was called `stdin` or `63`. The second table passed for a correction.

**Fix.** No id changes. The import log keeps a hash of the version and sheet with each such row, and an import that would change or remove the row of another is refused,
until `--dataset` names a new data set, or `--corrects` says that it is a correction. `--replace` is not refused. A pipe names no data set, like `-`.

The tester of that fix found four gaps, now closed:
- A new sheet in front passed for the old first one. The log has the name of the sheet that was read.
- A `revert` brought back the earlier row but not its version. The log has both.
- Ids that were made of a `datasetName` were not guarded. Each line now says whether its id was made.
- The refusal advised `--dataset`, which outranks a row's `datasetName`, and so doubled that row. `--corrects` changes no id.

**Tests.** `TestATableIsNotTakenForACorrectionOfAnother`, `TestNoOtherTableSlipsPastTheImportLog` and `TestAPipeNamesNoDataSet` in `internal/dwc`.

**Cost.** Socket 7, and 6 bytes more for such an entry of the log. A real new version, `catch-v2.csv`, needs `--corrects`, as does a renamed sheet. So does a correction of a file with a version
or of a named sheet, if an older build or another copy of the folder imported it.

`2024/catch.csv`, `2025/catch.csv` and `catch.txt` are one table, as documented: they can't be told from a corrected copy, or one saved in another format.

## Still open
What an older build or another copy of the folder imported has no version in the log, and its commit doesn't name the file. A file that shows none may replace it.
To refuse that would refuse the correction of every file that was imported before the upgrade, as the two leave the same trace.
`TestKnownBugAFileWithoutAVersionReplacesWhatAnOlderBuildImportedWithOne` shows it.

A tester of these fixes found that `log.csv` is refused as a correction of `log.xlsx`, against a sentence of the docs. It may be of any of the sheets, so the refusal stays, and `--corrects` gets past it. The sentence is mended.

## Since the ledger
An import's header names its table, so every copy of the folder knows it. A made id that an older build imported with no table needs `--corrects` once. See [the ledger](../import-ledger.md), and `TestTables`.
