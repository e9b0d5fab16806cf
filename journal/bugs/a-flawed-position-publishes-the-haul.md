# A protected record's haul is published exact if its position has a flaw

**Found by** the testing of the clients and connectors.

**How it showed.** A log had no `eventID`, and longitudes from 0 to 360, or decimal commas in JSON. The cod at the skate's very
position and minute was published exact, with exit 0.

**Cause.** Records shared a place only by a position that the index can read, or by the verbatim fields.

**Fix.** A position that the index can't read is taken as a verbatim one is: by its text, and in any spelling. A longitude over 180
also counts less 360, and a latitude over 90 also as the longitude. Either coordinate alone is shared with the records of that day
that have it, as the other may be missing or wild.

**Cost.** The next publication reads every record.

**Test.** `TestAFlawedPositionIsShared`.
