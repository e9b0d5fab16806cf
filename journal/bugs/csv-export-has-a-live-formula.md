# A member's text went into a CSV export as a formula

**Found by** the testing of the known list.

**How it showed.** A remark of `=HYPERLINK(…)` was written as it is.

**Cause.** The writer quoted only what CSV needs quoted.

**Fix.** A text or a heading that starts as a formula gets an apostrophe, and so does one that has apostrophes before
such a start. An import takes one off, [only in a table with a root](same-table-loses-an-apostrophe-after-an-upgrade.md).
So the CSV of a `query` gets that column if any of its texts needs a guard, and is otherwise as it was. Negative numbers and dashes stay as they are.
Other programs see the apostrophe. An archive's tables are for programs, and are unchanged.

**Test.** `TestCSVExport_StartsNoFormula`, `TestAQuerysCSVHasNoRootUnlessItNeedsAGuard`, `FuzzGuarded`.
