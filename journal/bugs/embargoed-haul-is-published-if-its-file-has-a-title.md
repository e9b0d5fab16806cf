# A record of an embargoed haul that names no other data set is published if its file has a title, it has the set's own `datasetID`, or it says `NA`

**Found by** the trial of the fixes to publishing.

**How it showed.** A record of an embargoed haul was published if its file had a title, or it had `NA` or the set's own id.

**Cause.** Any of those was taken to name another data set.

**Fix.** A title doesn't if rows under it name a withheld one. Nor does a code, or a name that a withheld record has had too.

**Test.** `TestAnEmbargoHoldsWhateverItsHaulsAreCalled`.
