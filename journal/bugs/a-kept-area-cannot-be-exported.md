# `keep` was silent about credits that it lacked

Covers `a-kept-area-cannot-be-exported`.

**How it showed.** A boat had an area's records in its cache, and kept them while the stations were out of reach. `keep` exited 0, and `export` to a file then exited 3.

**Cause.** `Keep` ignored a failure to fetch the credits. That did little harm until an export without them was [no longer saved](partial-answer-exits-0.md).

**Fix.** `keep` exits 3, and says that the records are kept all the same. It doesn't for credits that nobody can supply: those that an older revert had no room to name.
A message that names a commit which its root lacks gives no credit by that, so it no longer stops exports either.

**Test.** `TestKeepSaysThatCreditsAreOutOfReach`, `TestCreditsThatNobodyHasDoNotStopAKeep`.

**Cost.** A `keep` at sea of records that are only cached can now exit 3.

## Attempts to break the sync that brings credits
- A boat that syncs by itself looked for credits only in a sync that moved its head. If they were missed then, or in a `keep`, it never tried again while the atlas was quiet.
  It now tries at each sync until it has had them all at that root (`TestAnAutomaticSyncBringsCreditsThatWereMissed`). That costs one local read of the kept areas after each start.
- A sync gave up on them after 3 s, less than it may take to pass over a silent station, and said nothing. It now waits for 10 s, and warns. It still exits 0, as its commits have settled and the kept records can be read.

## Attempts to break `keep`
It still exits 0 with one of three stations paused or down, and at sea for an area that is kept, or a part of one, with pending puts and patches too. Only records that were merely cached gave exit 3.
