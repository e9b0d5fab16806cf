# A patch of a haul's number downloaded every survey's haul of that name

**Found by** the tests of the fixes.

**How it showed.** One patch moved 756 kB of an atlas of 1,919 kB, and waited 3 s at sea, although its data set was kept.

**Cause.** The event was sought in all data sets.

**Fix.** The query names the record's. A record that names none still needs all hauls of that name, as no filter selects by author.

**Test.** `TestAMove_InAKeptDataSetNeedsNoOther`
