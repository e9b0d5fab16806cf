# After an upgrade, a boat in port gives the matches that the earlier build found

**Found by** the trial of the fixes to answers, imports and publishing.

**How it showed.** A boat that had kept or run `measurement:length>50` gave 20 of 40 records after its upgrade and a sync,
with exit 0, until the root moved.

**Cause.** A boat notes which leaves have a filter's matches, under the root and the filter. Filters had come to match more:
types in any case, padded numbers, and records that a datum shifts into a box.

**Fix.** The name of a finding has the revision of its filter, so neither build goes by the other's. So has the mark that
all kept queries are complete, and the next sync completes them.

**Cost, and what is left.** A boat that upgrades at sea, and keeps only the matches of such a filter, exits 3 for it until
it has synced. `--aboard` gives what it has.

**Test.** `TestABoatForgetsWhereAnEarlierBuildFoundWhatNowMatchesMore`.
