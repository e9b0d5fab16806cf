# `--corrects` deletes yesterday's records if today's log differs only in its date

**Found by** the known list.

**How it showed.** A log without ids had the same species and counts as the day before. The refusal advised `--corrects`,
which deleted the last day's records. So it did with the oldest row of a log of the last days that has its newest row first.

**Cause.** A pair of a gone row and a new one was sure if it was one to one. A mended date and the next day are the same
bytes.

**Fix.** Such a pair is refused, with `--corrects` too, if it differs in its date or event and the file keeps no earlier row.
So it is if the new row is later than all that are kept, and the gone one no later than any. The error says to delete the
record or revert its import, or to use another name.

**Cost, and what is left.** To mend every date of a log without ids takes a `revert` first.

**Test.** `TestImport_RefusesToCorrectByWhatMayBeTheNextDaysLog`. Two cases of `TestImport_OfAMendedRowWithoutAnID` had
mended every date, and now mend every name.
