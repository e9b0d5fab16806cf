# An area missed records on other datums near its edge

**Found by** the reading of the journal (K23).

**How it showed.** 34.999°N on the Tokyo datum is 35.002°N on WGS 84. A polygon from 35°N lacked it, though its exported geometry lay inside.

**Cause.** Every area was compared with the stored numbers.

**Fix.** That of [the trial](../short-answers.md#areas-and-datums): a polygon, and OGC's box, read a margin of 0.01° and compare shifted positions. A kept area holds its margin. Two things differ. The page keeps the plain box, as its map draws the stored numbers. And an area that an earlier build kept is searched without the margin until a refresh brings that, where the trial had it fail at sea. [That has since been narrowed](upgraded-polygon-gives-a-part.md).

`--bbox` [followed later](box-misses-what-the-same-polygon-finds.md). A datum whose shift isn't known is taken as it is.

**Test.** `TestPolygon_otherDatumNearItsEdge`, `TestAreasOnWGS84` and `TestMarginHoldsEveryShift`.
