# A box misses a record on another datum that the same polygon finds

**Found by** the known list.

**How it showed.** Of two records on ED50 within 100 m of an edge, the box found the one outside it.

**Cause.** A box compared the stored numbers, unless it came with `_bbox=WGS84`.

**Fix.** Every box selects the keys of a margin, and compares positions on WGS 84. A record that is further inside than any
shift passes by four comparisons of integers, and its datum is not read. An area is cut at 85° and 89.9° before it is
widened, as one that reached a pole had a margin round the whole world. Boats and stations select other keys than before, so
the protocol must rise.

**Cost, and what is left.** A search reads 0.01° more on each side, which a kept box already held. One that an earlier build
kept without that is searched without it at sea, and the answer says so. The map still draws the stored numbers.

**Test.** `TestABoxFindsWhatItsPolygonDoes`. `TestAreasOnWGS84` and two tests of what is unjudged had expected the plain
numbers.
