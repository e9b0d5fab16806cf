# `name` from another folder exited 0 and changed nothing

**How it showed.** The atlas key was taken to a second folder. Renaming a member there, by its token, left the old name everywhere. And a name that had been given already was given again.

**Cause.** The folder signed its entry before it had fetched the others. Of two with one version, the earlier stands.

**Fix.** Unless it is a station that has caught up, it first exchanges entries with a station. With none in reach it goes by what it has, as before.

**Test.** `TestANameThatIsGivenFromAnotherFolderKnowsOfThoseBefore`.

**Cost.** One or two round trips for each name, or up to 2 s if the stations are silent.

## Attempts to break it
Its test fails without the fix. A name that was given at sea still lost to an earlier one that the folder had not heard of.

**Fix.** A name's version is at least the Unix time in seconds, so the later one stands (`TestANameThatIsGivenAtSeaReplacesEarlierOnesThatItHasNotHeardOf`). Older builds take such versions, and count on from them.
Of two names that don't know of each other one must lose. Within a few seconds, with a wrong clock, or if an older build gives it, that can still be the later.

Names were then given with clocks in the years 2000, 2028, 2120 and 2250. Each replaced the name that it knew, and a folder with a right clock that had heard of it could replace it in turn.
One that had not heard of it lost to a clock that was ahead, as promise 25 allows. But two folders could give [one name to two members](revoke-picks-either-of-two-names.md), and a restored station [went by old names](a-restored-station-revokes-by-an-old-name.md).
