# A boat that was restored to before its first import left out the rows that it had reverted

**How it showed.** Found by the tester of the fixes to imports and rescues. Such a boat got its import back by a swap, reverted it, and imported another file. The first file was then "unchanged" for good, and its records were missing.

**Cause.** The import log [catches up before a revert](revert-before-the-log-catches-up.md), but not if there is none yet. The log that the next import began then learnt of the import, and not of its revert.

**Fix.** The revert of a commit whose writer has this member's mark starts the log. If settled imports are out of reach, it takes in the pending ones, and leaves the rest to a sync.

**Test.** `TestABoatRestoredToBeforeItsFirstImportTakesTheRowsThatItReverts`.

**Cost.** That revert reads once the member's imports that are aboard.
