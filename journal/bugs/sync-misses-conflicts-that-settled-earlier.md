# A sync named no conflict if its commits had settled earlier

**How it showed.** After `sync --no-wait`, a sync that was cut, or another boat's call, the next sync said `"commits": 1, "conflicts": 0` though that commit was in conflict.
Found by the recorder of the promises (82).

**Cause.** Stations count conflicts in the epochs that settle a call's runs. Runs that another call has settled are in none of those.

**Fix.** The boat counts them itself, at the root that it returns, whenever another call may have settled some: a run has been sent before or is another member's, an attempt has failed, or a station says that it has one.
That count took every crowded record with a displaced value for a conflict, and now reads its shares.

**Tests.** `TestASyncNamesTheConflictsOfCommitsThatHadSettledBefore`. `TestARepeatedSyncCountsNoConflictInACrowdedRecordOfEqualValues` guards against a false count.

**Cost.** Such a sync decodes its commits again, and looks their records up. If that gets nowhere, it [exits 3](a-cut-count-passes-for-no-conflicts.md).
A boat's first try with its own commits reads nothing more from the shore.

## Still open
That first try goes by the stations' count, which is as of the epoch that settled its commits. A conflict that a later commit makes is told only to that commit's sync,
even if it is in the root that this one returns: `TestKnownBugASyncMissesAConflictThatIsMadeBeforeItEnds`. `conflicts` lists it.

Having the boat count in every sync was tried, and passes that test. But each sync with commits then needs one more read from the shore, and fails without it,
which `TestASyncWhoseFiltersDataDoesNotComeFailsAndStillSettles` forbids. The sequencer would have to tell each call of the conflicts in all epochs up to the root that it answers with.

## Since then
This is closed. A sync reads its conflicts from its root, and leaves those that it can't read to the next: see [conflicts-of-a-sync.md](../conflicts-of-a-sync.md).

A head can also gain a base by a join: `commit --root` on a root that has diverged from the head's, or a swap. If that
root held some of the peer's pending commits, the join dropped them with no note, and the next sync counted 0. They are
noted whenever the head gains a base (`TestLeftBehindByACommitOnADivergedRoot`).
