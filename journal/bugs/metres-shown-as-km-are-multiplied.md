# 1500 m that a workbook showed as `1.5 km` became 1,500,000 m

**Found by** a tester of the fixes to files.

**How it showed.** So the format `0.0," km"` gave. A latitude shown as `55.50 degs` became text.

**Cause.** The format's unit was applied to the stored number, though each comma after the last place divides that by 1000. The `s` of `degs` passed for the south.

**Fix.** Those commas are counted. A word after a coordinate counts only if it is a hemisphere, and an apostrophe between places makes no code.

**Test.** `TestNumberFormats`.
