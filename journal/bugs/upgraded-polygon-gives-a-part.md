# A polygon kept by an earlier build gives a part

**Found by** the test of the fixes.

**How it showed.** On the Tokyo datum it gave 3,341 of 3,573 records with exit 0, also with a station in reach.

**Cause.** An area that was held without [its margin](area-misses-other-datums.md) was always searched without it.

**Fix.** The search fetches the margin. If it can't, and the leaves of the area have a record on a shifted datum, it exits 3 and names `_margin=none`. To refuse always would end every kept polygon of a boat that is upgraded at sea, and to compare unshifted positions there would give two answers at one root. It costs such a boat up to three seconds and one more pass over the area for each search. If the only shifted records lie in the margin, they are still missed at sea.

**Test.** `TestAreaKeptWithoutMargin`.

## What no rule can tell
Take two atlases that differ in the datum of one record, in a leaf just beyond the area. The boat has only that leaf's hash, from which no field can be read. Its answer is whole in one, and lacks that record in the other.
To refuse both was tried, and ended the kept search of `TestAreaKeptWithoutMargin/all_on_WGS_84`, which `keep` had promised for the voyage. That is by far the commoner atlas, and one sync ends the doubt.

**Since then** both are refused: see [what earlier builds left unclear](../unclear-old-data.md).
