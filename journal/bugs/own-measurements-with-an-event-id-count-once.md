# An occurrence's own measurements are summed as its event's

**Found by** the reading of public reports.

**How it showed.** In an archive of occurrences, three abundances of 10 that also named their grab came to 10.

**Cause.** In a list, only the rows about events name one. The import dropped the `eventID` of a record's own row, but not if
the archive's core was occurrences.

**Fix.** It drops it there too, if that is the record's event or one above it.

**Cost, and what is left.** Records that were imported before keep their lists until the archive is imported with
`--replace`. A row that names an event which its record doesn't still counts once for that event.

**Test.** `TestAnOccurrencesOwnMeasurementDoesNotPassForItsEvents`.
