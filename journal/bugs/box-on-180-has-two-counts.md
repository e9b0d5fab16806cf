# A box that ended on 180° had two counts

**Found by** the tests of the page.

**How it showed.** It was 254 or 264, by the copy of the world that it was drawn on.

**Cause.** On some copies the east edge became -180, which takes in the records that are stored so.

**Fix.** Such an east edge is always 180, and a west edge -180, as one would type them.

**Test.** "a box with an edge on 180°" in `web/test/searches.test.js`.
