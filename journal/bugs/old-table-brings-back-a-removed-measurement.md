# An old table of measurements brought back one that had been removed

**Found by** the testing of edits and merging.

**How it showed.** Skua removed a wrong weight. Tern's older table added it again, with no conflict.

**Cause.** A list that only had more rows was exempt from every check.

**Fix.** It is exempt only if no earlier list had other rows of the ids and types that it changes.

**Test.** `TestUpdate_WithNoRootJudgesEachMeasurement`.
