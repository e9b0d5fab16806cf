# An embargo misses a record whose `datasetName` lists data sets with a comma, or that has it under another spelling of the field

**Found by** the trial of the fixes to publishing.

**How it showed.** `Skua 2026, Petrel 2026` and `dwc:datasetName` were published.

**Cause.** Lists were parted only at bars and semicolons, and fields were matched exactly.

**Fix.** Any run of a list's items may be the name, and fields are found as withheld ones are.

**Test.** `TestAnEmbargoHoldsWhateverItsHaulsAreCalled`.
