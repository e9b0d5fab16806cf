# A sync named a conflict that its root didn't have

Covers `sync-names-a-conflict-that-is-gone`.

**How it showed.** Once, just after all stations had restarted, a boat handed over nine commits. Two made a conflict, and later ones deleted that record. The sync still named it. The records, and `conflicts`, were right.

**Cause.** Conflicts were counted for each epoch, each instalment and each call of a sync, and added up. None was taken off when a later one ended it.

**Fix.** The boat reads them again at the root that the sync returns, which serves all three. If the stations have named them all, it looks those up. If there were more than they name, it counts them itself,
among the records that it edited or, after more than 16,384 edits, the conflicts from the least to the greatest of their ids.

**Test.** `TestASyncNamesNoConflictThatItsLaterCommitsEnded`.

**Cost.** Nothing for a sync that meets no conflict, or an automatic one. Any other reads the conflicting records. With over a hundred it also decodes its own commits again.
No message has changed. If that read gets nowhere for 10 s, the sync still succeeds, as its commits have settled. It then gives the stations' list, and warns that some may have ended.

## Attempts to break it
Boats made 50, 200 and 200,000 conflicts in an atlas that had 200,000. Each count was right.

**Too dear, and mended.** To count over a hundred, a boat read all conflicts between its least and greatest id, which may be all the atlas's: 1,077 kB for 200 edits, whose sync had taken 3 kB.
It now looks up the records that it edited, at about 2 kB each where others' conflicts lie thick around them (`TestCountingABoatsConflictsDoesNotReadThoseOfOthers` in `internal/atlas`).
