# Revert and resolve ended conflicts that nobody was shown

Covers `revert-drops-conflicting-values`, `resolve-drops-unseen-value`, `conflicts-ended-unseen`.

**How it showed.** Undoing a delete ended the record's conflicts, and undoing one side of a conflict dropped the other. Resolving a field dropped a concurrent delete, and any value that had come since the list was read.

**Cause.** Revert compared and restored only the values shown. Resolve committed on the head, and every edit replaces the marks that it has seen.

**Fix.** Revert brings a record back with a patch of nothing, as a tombstone keeps all values. It writes a field only if that replaces no other value, and lists the conflicts that the commit had ended.
Resolve takes the root that was shown, which the page and `--combine` give. Without one it refuses if a value has come since the peer last listed that conflict. It refuses any other field while `_deleted` is in conflict.

**Test.** `TestUndoingADeleteKeepsTheRecordsConflicts`, `TestUndoingAResolutionListsTheConflictThatItEnded`, `TestUndoingOneSideOfAConflictKeepsTheOther`, `TestResolvingAFieldLeavesADeleteInConflict`
and `TestResolvingReplacesOnlyWhatWasListed`. `TestNoCommandMakesAValueVanish` plays random commands of all kinds; `TIDEWATER_SEASONS=400` plays more.

**Cost.** New fields in the socket's and the API's messages. Listing conflicts writes a note, of the last 4,096 that aren't crowded, whoever on that peer listed them.
At sea, undoing an import exits 3 if what it displaced is not aboard. A plain `patch` still ends a conflict with a delete, by the merge rule.
