# An update moved records to a nominal point, and back

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** A GeoJSON file with no root had exact coordinates beside a station's point. Each import of it moved the record.

**Cause.** With no root, a point that differed from the head counted as moved.

**Fix.** Beside unchanged coordinates, that point is in doubt.

**Test.** `TestMovedPoint/in_a_file_with_no_root`, in `internal/front/dwc`.
