# What a format had cut was written

**Found by** earlier tests, and listed among the known issues of `d98252e2`.

**How it showed.** A sheet was saved as shown. Every position lost its decimals, and every time its seconds.

**Cause.** Any rounding to fewer than ten digits counted as an edit.

**Fix.** A column that has lost precision is refused until `--edited` or `--untouched` names it. One rounded cell among precise ones is an edit. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/rounded` and `TestUpdateColumn/seconds_cut`, in `internal/front/dwc`.
