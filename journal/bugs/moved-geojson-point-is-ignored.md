# A moved point was ignored

**Found by** the tests of `d98252e2`, in the part "leads".

**How it showed.** A point was dragged 160 km in a GIS, and the import said "unchanged".

**Cause.** The geometry was read only if the properties had no coordinates.

**Fix.** An update compares the point with the exported one, and shifts it back to the record's datum. A plain import refuses an export whose two positions disagree, and counts them in any other file. See [the design](../sheets-three-ways.md).

**Tests.** `TestMovedPoint`, in `internal/front/dwc`.
