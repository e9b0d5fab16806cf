# `Depth (in)` beside `Depth (out)` was read as inches

**Found by** a tester of the fixes to files.

**How it showed.** 40 m became 1.016, even under `Depth (in) (m)`. `Depth <ft>` was not converted.

**Cause.** The first word in brackets was the unit, and a column `out` was sought only if there was none.

**Fix.** `(in)` is no unit beside a column with `(out)`, and gives way to any other unit in its heading. Angle brackets count as brackets.

**Test.** `TestUnitsInHeadings`, `TestUnitsInHeadings_inBesideOut`.
