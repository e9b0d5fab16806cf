# The page cut a box at 180°

**Found by** the tests of the page, after searches had come to wrap such a box.

**How it showed.** `#bbox=170,-5,190,5` counted the records up to 170°W, but was drawn and described as ending at 180°.

**Cause.** `box.js` read a box by the peer's earlier rule.

**Fix.** It wraps longitudes too.

**Test.** `web/test/map.test.js` and `parts.test.js`, which had asserted the earlier rule.
