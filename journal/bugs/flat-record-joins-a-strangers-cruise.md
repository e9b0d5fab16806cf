# Correcting a record's haul put it under an unrelated survey's cruise

**Found by** the tests of the fixes.

**How it showed.** Two members each had a haul H1, and no column for a data set. One's table had no parents. Its patch of `eventID` also wrote the other's cruise, with which the record was later deleted.

**Cause.** All records that name no data set counted as one. And "no parent" agreed with any parent, so one stranger's record outvoted the haul's own.

**Fix.** Such records speak for each other only if one member wrote them, or they are under one event (`atlas/surveys.go`). A record with no parent gets one only if all that speak have it.
One with a parent is refused if only strangers have the new event, as it may mean theirs or a new one. The import's `--dataset` was not used: it is not in the record, and a boat may lack its commit.

**Cost.** A lookup of up to 32 writers for each event. Two surveys of one member that name no data set still count as one.

**Test.** `TestAMove_AmongSurveysThatNameNoDataSet`
