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

## Attempts to break it
| How it showed | Fix | Test |
|---|---|---|
| After an empty line, a first record whose `taxonRank` was `genus` passed for the headings, and was still lost | Headings must name the very column that they are in | `TestEmptyLinesNeitherHideARecordNorMakeOneOfTheHeadings` |
| With an empty line that `meta.xml` didn't count and a title before the headings, those became a record. `56b416f` read such a file right | Headings are still skipped among the first `ignoreHeaderLines` rows | the same |
| Of a zip with an archive in each of several folders, only the first was imported | It is refused, and so is such a folder | `TestAZipOfSeveralArchivesIsRefused` |
| A misspelt name among several `--id-columns` counted as empty, so rows that it was to tell apart got one id | It is refused if no heading names it and no row has it | `TestAnIDColumnThatTheFileLacksIsRefused` |

**Cost.** Such imports must be corrected. The errors say how to keep the ids that they had: an empty name, as in `--id-columns haul,`, stands for the misspelt one.

**Held.** 96 random pairs of files for `--events`, with nested events, dates in parts such as `3.0`, and `--id-columns`, `--event-records` or `--no-made-dates`, got the same ids as from `56b416f`.
An empty column and an empty name are taken. A field that is `null` in every row of NDJSON, and a name with a space before it, are refused like a misspelt one; `56b416f` took both for empty.
