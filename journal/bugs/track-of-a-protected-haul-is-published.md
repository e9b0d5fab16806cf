# The track of a protected skate's haul is published with the cod, if the haul is a line and has no `eventID`

**Found by** a reading of other projects' public reports.

**How it showed.** A cod kept the track of the tow that had caught a skate.

**Cause.** Only decimal coordinates made a place.

**Fix.** So do a shape's ends and the squares that it covers, verbatim coordinates and, for a record with nothing better, the
words for its place. See [failing closed](../failing-closed.md).

**Test.** `TestWhatSharesThePlaceIsGeneralized`.
