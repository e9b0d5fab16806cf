# A correction to an embargoed record publishes the other records of its haul

**Found by** the trial of the fixes to publishing.

**How it showed.** Once a haul's only named record was deleted or moved, its other records were published.

**Cause.** A record's data sets came from all commits, but their hauls only from the current records.

**Fix.** Every event and place that a withheld record has had is marked. That is a second reading of the commits.

**Test.** `TestAnEmbargoHoldsWhateverItsHaulsAreCalled`.
