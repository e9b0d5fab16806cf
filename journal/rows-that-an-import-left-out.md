# An import left out rows without a word

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--event-records`, a cruise with no occurrences became a record only if it came before its samples in the file | A sample that became a record marked its ancestors as used | The events without an occurrence are found first | `TestEventRecordsDoNotDependOnTheOrderOfEvents` |
| In GeoJSON, `null` or a bare record among the features became an empty record with a made id. A second list of features was dropped | Anything without `properties` counted as a feature without fields | Both are refused | `TestGeoJSONWhoseRecordsWouldBeLeftOutIsRefused` |
| GeoJSON with sorted keys, in a `.json` file, was refused with the advice to give `--dataset`. With that, all of it became one record | Its `type` came last, so it passed for NDJSON | A leading list of features counts too | `TestGeoJSONWithSortedKeysIsRecognised` |
| An archive with an empty line among its headings lost its first record. One whose `linesTerminatedBy` was no line break became one record | Empty lines didn't count towards `ignoreHeaderLines`, and the other attribute was not read | They count. A row after that many lines is skipped only if it has a term's name, and is otherwise refused, as are other line ends | `TestAnArchiveWhoseLinesAreNotAsDescribedIsRefused` |
| On a terminal, `import --replace --events <(…)` asked, and then replaced the records without their places and dates | After consent the import is run again, and the pipe was then empty | It exits 2 and says to give a file | `TestAnImportThatAskedDoesNotReadItsEventsFromAPipeAgain` in `cmd/tidewater` |

The first four tests are in `internal/dwc`.

**Cost.** `--event-records` reads the events once more. Importing such a file again adds the events that were left out.
An archive that has an empty line before its headings, doesn't count it, and names no term in them, must now be corrected.
