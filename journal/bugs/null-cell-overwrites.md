# A cell `null` overwrote a value

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** `sex` became the text `"null"`.

**Cause.** The reader's list of absent values is frozen, and lacks that word.

**Fix.** An update has a list of its own, with what databases and pandas write. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/nulls`, in `internal/front/dwc`.
