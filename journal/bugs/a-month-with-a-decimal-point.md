# A month written as `3.0` gave a record the wrong date

**How it showed.** pandas writes whole numbers as `3.0` in any column that has an empty cell. The row `2020,3.0,4.0` got the `eventDate` `2020`, or with `--events` that of its cruise.
A search for March missed it, and nothing was called a flaw. With the year as `2020.0` it got no date.

**Cause.** The parts of a date were read as plain integers, and one that couldn't be read was taken for missing.

**Fix.** A whole number may have a fraction of zeros. Made ids still go by the earlier reading, so importing again doubles nothing.

**Test.** `TestPartsOfADateMayBeWrittenAsDecimals` in `internal/dwc`, whose ids are those that `d609c87` made.

**Cost.** Such rows count as corrected once, when they are next imported.

## Attempts to break it
The first fix changed the made ids of rows of NDJSON, and of rows whose day doesn't exist. The test has both.

With `--events` and `--id-columns scientificName,eventDate`, such rows still got other ids than in `d609c87` and `56b416f`, so importing again doubled them: they had taken their event's date, and no longer did.
Their ids now go by the earlier join too (`TestAnIDThatWasMadeOfAnEventsDateStays`, `TestAnIDGetsNoPartOfADateThatItDidNotHave`).
3,000 random rows under 60 random events then got the ids of `56b416f` in each of nine ways to import them, and those of `d609c87` wherever the two builds agree. [A like case](joins-give-wrong-values.md#ids-that-were-made-of-a-wrong-date) is refused.

The sample data was imported in eight ways, some with made ids or `--event-records`, by each of those builds and by this one. All gave the same records, and this build then found every row unchanged in their folders.
