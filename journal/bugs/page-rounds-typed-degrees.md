# The page rounded decimal degrees that had a hemisphere or a leading zero

**Found by** the tests of the page.

**How it showed.** `003.1234567` and `55.1234567N` were saved with six decimals.

**Cause.** All but a plain decimal went through the sum of degrees, minutes and seconds, which is rounded.

**Fix.** Only a sum of several parts is rounded.

**Test.** "decimal degrees keep their digits" in `web/test/searches.test.js`.
