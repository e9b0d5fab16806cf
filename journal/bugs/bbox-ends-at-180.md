# A box that went beyond 180° ended there

**Found by** the reading of the journal (K24).

**How it showed.** `--bbox=177,-20,183,-15` lacked a record at 178°W, which a polygon with those corners found.

**Cause.** Edges were compared as plain numbers, and no position lies beyond ±180.

**Fix.** `box.wrap` takes whole turns off such an edge, exactly, so 183.1 is -176.9. A box of a whole turn or more has every longitude. One within ±180 means what it did. An edge of 10,000° or more is refused, unless the box spans the world. A boat that kept such a box lacks its far part until its next refresh, and exits 3 at sea.

**Test.** `TestBox_beyond180` and `TestBox_isWrapped`.
