# An edit of `007` to `7` was dropped

**Found by** earlier tests, and listed among the known issues of `d98252e2`.

**How it showed.** The row counted as unchanged, though the column's other cells had kept their zeros.

**Cause.** Each cell was judged by itself.

**Fix.** The column decides, and the summary lists every kind of cell that is passed over. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/zeros_kept_elsewhere`, in `internal/front/dwc`.
