# After an upgrade, the same archive or Parquet file covers a correction and undoes a delete

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** An OBIS Parquet file, or an archive of occurrences whose measurements name their events, was imported
again. Every row counted as changed, an old name showed over its correction, and a deleted record was back.

**Cause.** Two fixes read such measurements otherwise. Neither gave the earlier reading with the row, nor raised the number
by which an import knows that an earlier build has read a file.

**Fix.** They do both. So an untouched record is mended, and an edited or deleted one is left alone and counted.

**Test.** `TestAnEditedRecordIsSparedTheMendingOfAnEarlierBuildsReading` and
`TestAnOccurrencesOwnMeasurementDoesNotPassForItsEvents`.
