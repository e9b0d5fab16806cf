# Records of an event above or under a protected one stay exact, if the levels are linked only by `parentEventID`

**Found by** the tests of publishing.

**How it showed.** In a flat table of four levels, a skate's dive stayed exact.

**Cause.** A record's events were only those in its own fields.

**Fix.** Marks spread along the links that all records state. Those take 32 bytes for each event. See [failing
closed](../failing-closed.md).

**Test.** `TestWhatSharesThePlaceIsGeneralized`.
