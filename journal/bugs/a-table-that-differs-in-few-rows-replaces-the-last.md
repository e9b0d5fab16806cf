# A next day's table that differs in few rows replaces the last

**Found by** the known list.

**How it showed.** The counts 5, 0, 0 under the ids 1, 2, 3 gave way to 7, 0, 0, with exit 0. So did any table of two rows,
and any that differed in half its rows.

**Cause.** Every row that kept its value vouched for a correction, though any two counts share their zeros, and fewer than
three changed rows were never doubted.

**Fix.** A zero vouches for nothing. If most rows keep a date that names a day, the table is of that day, and is refused only
if most of its other values change. Otherwise four rows must keep a value for each that changes it, or one if just one
changes. That holds for dates and counts, and for any column if the ids are mere numbers.

**Cost, and what is left.** Two mended counts among six undated rows take `--corrects`. A table of one row, an undated one
that differs in one value or in a fifth of them, and a second count of the same day that differs in half or fewer have the
bytes of a few mended cells, which must replace with no option. Under ids such as `h1`, only the standard's dates and counts
get the stricter rule. To give it to every column refused the plain corrections of three tests.

**Test.** `TestImport_TellsTheNextDaysCountsFromAFewMendedCells`. The script `shared_ids` had expected a second day under the
first one's name to pass, and `TestAnotherDataSetWithTheSameIDs/one_table` now has dates.
So has the sheet of `web/test/atsea.test.js`, which mends two counts of three.
