# Joined exports undid an edit made between them

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** Rows had `_root_x` and `_root_y`. The older export's cells were compared with the newer root.

**Cause.** The last root of a row stood for all its cells.

**Fix.** An update refuses a row with two roots.

**Test.** `TestUpdateFindsTheRoot/of_each_row`, in `internal/front/dwc`.
