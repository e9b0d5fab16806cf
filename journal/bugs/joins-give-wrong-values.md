# Joins gave a haul its cruise's date, and a fish another's length

Covers `joins-give-wrong-values`.

**How it showed.** A haul with `year`, `month` and `day` got its cruise's `eventDate`. Occurrences that were numbered within each haul got the measurements of
all with their number.

**Cause.** `inherit` took only an `eventDate` for a date, and `ownerOf` joined on the id alone.

**Fix.** A date is inherited only if it agrees with the row's own parts, and is no vaguer than its own day. Made ids still hash the date that used to be
inherited, so none changes. A first pass finds the ids that repeat. Their measurements are joined on id and event, and refused if those don't single out one
occurrence.

**Test.** `TestAHaulKeepsItsOwnDate` and `TestOccurrencesWithOneIDGetTheirOwnMeasurements` in `internal/dwc`.

**Cost.** With measurements or other extensions, the table of occurrences is read twice, and a stream of them is spooled first.

## Attempts to break it
Hauls and occurrences with their own year, month or day, under a cruise across New Year, a time with a zone and an overnight interval, got dates that agree with their own parts, and the ids of `d609c87`.

## Ids that were made of a wrong date
**How it showed.** If `--id-columns` names `eventDate`, or a part of the date that was inherited, `d609c87` put the cruise's date into the id of a haul that has its own, and later builds put the haul's. Importing that file again doubled those rows.

**Cause.** The same file with the same flags has had two ids, and the file alone doesn't tell which. The cruise's date can't stay: hauls of different days then get one id, and a later file replaces their records.

**Fix.** The atlas does tell. Such an import also joins its rows as `d609c87` did, and tries those whose ids differ in a dry run. If any is unchanged in that form, and none in the new one, it exits 2 before it writes,
and says to revert the old import or delete those records. A dry run goes by the folder's import log too, so the boat that made the import is refused at sea as well.

**Test.** `TestRowsThatTheOldestBuildsImportedUnderAWrongDateAreNotDoubled` in `internal/dwc`. It takes the place of the known bug's test, which asked a conversion without an atlas for the old id, and so could pass only if later builds' ids changed.
With processes, a file that `d609c87` had imported was refused at sea and in port, also after it had grown, on another boat, and on a serving station. After the revert it was imported once.

**Cost.** Only where `--id-columns` names a date: the rows are joined twice. If some ids differ there is one more dry run, which waits 3 s at sea, and up to seven before a refusal.
It looks at the first 8 MB of those rows.

### Attempts to break it
The sample data was imported in eight ways, four with ids made of dates, by this build, `fd2c534` and `d609c87`, and then again by this one. It gave the records of `fd2c534`, refused the same two, and doubled none.

**Broken, and fixed.** A file whose rows had all changed since, as by one more column, was doubled in port too. Now the records under the old ids are read, and the file is refused if one has its row's own date beside its event's,
and no row has a record under its new id (`TestSuchRowsAreNotDoubledEitherIfAllHaveChangedSince`). That costs those reads only if some old id has a record.

### At sea
**How it showed.** A boat that had neither the records nor those very rows in its import log doubled them. And in port a file was missed if all of those rows had changed, and the first hundred were new. Found by a reader of the fix.

**Cause.** What was out of reach was taken not to be there.

**Fix.** The import exits 3, unless the log holds one of those rows under its new id, or the first has its record aboard. So a file that this boat has imported can grow, and be corrected. In port, all the rows that were kept are looked up.
Mending it at the next sync was weighed. That must delete another member's records, against promise 33, or else rows of an import that has returned its root.

**Test.** `TestABoatAtSeaDoesNotDoubleRowsThatTheOldestBuildsImportedUnderAWrongDate`, `TestSuchRowsAreFoundBehindManyNewOnes` and `TestRowsWithIDsOfTheirOwnDatesAreAddedToAndCorrectedAtSea`.

**Cost.** See below. At sea, such a file waits for up to four more dry runs of 3 s.

## Still open
A boat at sea can't tell such a file from one that is new to the atlas, as its folder is the same in both cases. So it refuses that too, after 7 s (`TestKnownBugNewRowsWhoseIDsTheOldestBuildsMadeOtherwiseWaitForPort`).
A wait is the lesser harm, and new rows can get their ids from `year`, `month` and `day`. The check goes by the first 8 MB of the rows whose ids differ.
