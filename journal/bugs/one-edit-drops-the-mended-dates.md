# One cell edited from `yes` to `true` keeps a typed sheet's mended dates from being written

**Found by** the tests of the fixes.

**How it showed.** A sheet with no root mended dates, and recoded one word. The dates were only listed.

**Cause.** The fixes for readr and GDAL made those changes losses, and every loss counted as a sign that a program had been at the table.

**Fix.** Those two are no sign, as people type them as often.

**Test.** `TestASheetThatIsTypedMendsSpellingsBesideARecodedCell`
