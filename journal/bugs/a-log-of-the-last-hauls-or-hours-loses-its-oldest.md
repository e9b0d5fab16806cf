# A log of the last hauls or hours replaces its oldest record

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** With `--corrects`, a log without ids deleted the haul that had left it, and the day too if it kept an
older row. With no option, the newest hour replaced the oldest, and a next day's table whose absent counts were blank
replaced all the counts.

**Cause.** [The earlier fix](corrects-deletes-yesterdays-log.md) doubted a new event only in a file that kept no row, and a
new date only if the gone row was the oldest. A made id lacks `eventTime`, so two hours were one row. Blank counts vouched
for a correction.

**Fix.** A pair may be the next occasion if the new date is after all that are kept and the gone row was not the newest, or
if a whole haul has gone and another has come at one end of the file. A row with a made id whose time differs needs
`--corrects`. Only counts above 0 vouch for a column of counts.

**Cost, and what is left.** To rename the first or last haul of a log without ids, or to mend a date to after all others,
takes a delete first. With `--corrects`, the newest hour does replace the oldest, as it is the same bytes as a mended time.
To mend the only count of an undated table took `--corrects`, [for a while](../another-table-or-a-correction.md#is-there-one-simpler-rule).

**Test.** `TestImport_RefusesToCorrectByWhatMayBeTheNextDaysLog`, `TestImport_RefusesWhatMayBeTheNextHoursLog` and
`TestImport_TellsTheNextDaysCountsFromAFewMendedCells`.
