# A `catalogNumber` that is corrected from `2021-15` to `2021-5` is stored as `2021-05`

**Found by** the tests of the clients.

**How it showed.** Nothing was listed, and `21-3-12` became `2012-03-21`.

**Cause.** Any cell was read as a date if its old value had the pattern of one.

**Fix.** The old value must be a date that exists. An edited cell is read back only by [what its column's untouched cells
show](../sheets-three-ways.md#how-an-edit-is-read).

**Test.** `TestUpdateColumn/codes_like_months`.
