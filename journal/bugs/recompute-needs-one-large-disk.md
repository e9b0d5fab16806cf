# `recompute` needed room for the whole atlas on one station

**Found by** reading [the journal](../recomputing.md#open), which said that one station sorts all edits.

**How it showed.** By the code, that was no longer so: each writer's runs go to one of their custodians. But a writer that had imported most of the atlas was cut only by the size of its runs' descriptions.
And the sequencer still demanded 400 bytes free for every record, which is 1.2 TB for 3 billion.

**Fix.** A writer's runs are cut into jobs by their edits too, and the sequencer asks only for the room of its own part. Large runs have custodians of their own, so those jobs spread over the fleet.

**Tests.** `TestOneWritersManyEditsAreSortedInManyJobs`, `TestRoomToRebuildIsThatOfAStationsPart`. No such atlas was recomputed.

## Still open
A custodian's last resort for a lost segment, after a replay has failed, still sorts every edit by itself (`TestKnownBugARebuildNeedsRoomForEveryEdit`). For a segment of an index it must, as any record may fall there.
To share that out is a replay from the first commit, which is what has just failed. It says what room it needs before it begins, and loses nothing. No other way was built.
