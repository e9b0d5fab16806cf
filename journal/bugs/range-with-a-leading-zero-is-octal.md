# A rule's range `[045, 135]` is read as 37 to 135

**Found by** a reading of other projects' public reports.

**How it showed.** `[045, 135]` was read as 37 to 135.

**Cause.** That is octal to the YAML library.

**Fix.** Numbers in rules are decimal.

**Test.** `TestRulesAreReadAsTyped`.
