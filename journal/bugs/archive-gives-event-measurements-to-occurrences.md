# An exported archive gave an event's measurements to its occurrences

**Found by** the tester of files.

**How it showed.** A haul's catch of 120 kg left once for each fish, and like rows of fish left as one of the haul.

**Cause.** A fish's row kept its `eventID` and lost its `occurrenceID`, so it looked like the haul's.

**Fix.** In a record's list, only an event's rows name that event. See [Whole places, and owners](../whole-places-and-owners.md).

**Test.** `TestArchiveExport_MeasurementsKeepTheirOwners`.
