# A sync names a conflict that its root doesn't have

**It is open.**

**How it shows.** Once, just after all stations had restarted, a boat handed over nine commits. Two made a conflict, and later ones deleted that record. The sync still named it. The records, and `conflicts`, were right.

**Cause.** Conflicts are counted for each epoch and each instalment, and added up. None is taken off when a later one ends it. The test shows that for instalments; for the case that was seen it is inferred.

**No fix has been tried.** Where more than one epoch answered, the named records could be checked at the last root.

**Test.** `TestKnownBugASyncNamesAConflictThatItsLaterCommitsEnded`.
