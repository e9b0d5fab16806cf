# A depth `20-` or a count `(5)` in a sheet is stored as -20 or -5

**Found by** the tests of the clients.

**How it showed.** The summary said that both were kept as text.

**Cause.** The reader that knows an accountant's minus in untouched cells was used for edits too.

**Fix.** An edited cell is read back only by [what its column's untouched cells show](../sheets-three-ways.md#how-an-edit-is-read).

**Test.** `TestUpdateColumn/open_ranges`.
