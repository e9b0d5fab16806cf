# The same file undid corrections, once any commit had left the head

**How it showed.** Found by the tester of the fixes to imports and rescues. A boat imported a file whose rows were all there, and another member then corrected them. The boat carried an unrelated commit of a boat that was revoked.
The same file then wrote its rows again: a field that a put had removed was back without a conflict, and a delete and a patch became conflicts. A lost journal entry or a `repair` did the same.

**Cause.** [An earlier fix](rows-left-out-after-a-revert-or-repair.md) lets go of rows that only a pending commit had shown. It took for such a row any that was found unchanged while anything was pending, however long ago, and whichever commit had left.
And a row that was let go of passed both the check of a first import and that of a corrected row.

**Fix.** The row's entry in the import log lists the pending commits that had values in its record. It is let go of only if the head no longer holds one of those, pending or settled.
It is then checked as a corrected row is, so it can't bring back in silence what a put has removed.

**Test.** `TestTheSameFileChangesNothingOnceAnUnrelatedCommitHasLeftTheHead` and `TestARowThatCountsAgainDoesNotBringBackWhatAPutRemoved`.

**Cost.** Such an entry is longer, by about 80 bytes (folder 5). A row that was let go of is refused if its record now lacks one of its fields, with a word on what to do.

## Still open
An entry of an older build lists no commits, nor does that of a record with too many values to list. Those are still let go of when any commit leaves, so corrections of them become conflicts, or the import is refused.
To keep them could leave a row out in silence. `TestKnownBugARowThatListsNoCommitsCountsAgainWhenAnyLeavesTheHead` shows it, on such an entry alone.

## Since the ledger
No row borrows from a pending commit. The frozen old log is still dropped if an old commit is given up, and [the ledger](../import-ledger.md) then reads the old imports' commits (`TestSameFileAfterARepair`).
