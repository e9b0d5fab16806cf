# A classification with some of a family's genera gave a part

**Found by** the reading of the fixes.

**How it showed.** A table listed *Gadus* under the Gadidae, and no *Pollachius*. `--taxon Gadidae` found the saithe that state their family, and left out the others with exit 0.

**Cause.** [The check](../whole-taxa.md) passed every name of a table that has any genus.

**Fix.** A found record may have a genus, family or other name that the table lacks, under one that it puts in the taxon. If the other filters select a record of that name which is not found,
and which states nothing else above it, the search is refused. The error lists such names, and to give each as a further `--taxon` makes the answer whole.
A name that more records put elsewhere doesn't count, or one mistyped family would end the search for everyone.

**Cost.** A count among 17,762 records on a lone, busy station took 0.31 s in place of 0.16, as the mean of five. A search by a classified taxon above a genus first counts its matches by their names. If any states a higher name, and its genus is lacked or its entry not aboard, it counts their kin too.
Later pages don't. At sea, what is not aboard isn't checked, and a boat may take two seconds to find that out.

## What no rule can tell
Take that table, and the records *Gadus morhua* and *Aus bus*, with no other names. If *Aus* is *Pollachius*, the answer is both, and if it is *Solea*, the first. Only a dictionary tells those atlases apart.
In the second the table is whole for the Gadidae, and its answer is promised. To refuse both would let one misspelt genus, or one mussel beside a checklist of fishes, end every search by a higher taxon.
That was tried: it refused the plain search of `TestAnothersPendingTaxaLeaveAKeptSearchWorking`, and `--stated-only` is no way on, as it reads no classification.
So a record that nothing places is left out, and [counted](../unjudged.md).

**Test.** `TestClassification_withSomeGenera`, `TestTaxon_countsWhatNothingPlaces`.
