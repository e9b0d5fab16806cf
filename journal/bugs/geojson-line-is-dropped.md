# A feature's line or polygon was dropped

**Found by** the reading of the known issues (K32).

**How it showed.** A trawl's track left no trace in its record.

**Cause.** `addFeature` looked only at points.

**Fix.** Any other geometry, and a point with a height, becomes `footprintWKT`, with the digits that it had. The geometry library was ruled out, as it drops heights. A malformed geometry is refused. No position is made up from a line.

**Test.** `TestFeatureGeometry`.
