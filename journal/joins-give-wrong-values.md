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

## Still open
That holds for hashed ids. If `--id-columns` names `eventDate`, or a part of the date that was inherited, `d609c87` put the cruise's date into the id of a haul that has its own, and later builds put the haul's.
The same file with the same flags has thus had two ids, and the reader sees only the file, so one of them has to change. The haul's date stays: with the cruise's, hauls of different days get one id, and a later file replaces their records.
`TestKnownBugAnIDThatTheOldestBuildsMadeOfAWrongDateChanges` shows it.
