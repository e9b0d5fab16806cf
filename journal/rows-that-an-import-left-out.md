# An import left out events and features without a word

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `--event-records`, a cruise with no occurrences became a record only if it came before its samples in the file | A sample that became a record marked its ancestors as used | The events without an occurrence are found first | `TestEventRecordsDoNotDependOnTheOrderOfEvents` |
| In GeoJSON, `null` or a bare record among the features became an empty record with a made id. A second list of features was dropped | Anything without `properties` counted as a feature without fields | Both are refused | `TestGeoJSONWhoseRecordsWouldBeLeftOutIsRefused` |
| On a terminal, `import --replace --events <(…)` asked, and then replaced the records without their places and dates | After consent the import is run again, and the pipe was then empty | It exits 2 and says to give a file | `TestAnImportThatAskedDoesNotReadItsEventsFromAPipeAgain` in `cmd/tidewater` |

The first two tests are in `internal/dwc`.

**Cost.** `--event-records` reads the events once more. Importing such a file again adds the events that were left out.
