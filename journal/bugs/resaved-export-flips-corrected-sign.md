# A resaved export flipped a corrected sign

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** An export with a column `EW` was saved with semicolons. The corrected longitude 3.25 became -3.25 again.

**Cause.** Only a file with commas counted as an export, whose coordinates are whole.

**Fix.** To be an export and to be as it was written are two things. The first holds in any container. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateFindsTheRoot/csv_with_semicolons`, in `internal/front/dwc`.
