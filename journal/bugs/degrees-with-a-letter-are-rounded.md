# `55.1234567N` was rounded to six decimals

**Found by** the tests of the page.

**How it showed.** `put`, `patch` and `import` stored 55.123457.

**Cause.** It went through the sum of degrees, minutes and seconds, which is rounded.

**Fix.** A single number keeps its digits. Ids are still made of the rounded one.

**Test.** `TestDegrees_keepTheirDigits`, `TestRespellPositions`.
