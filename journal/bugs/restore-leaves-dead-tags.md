# After a full restore, a tag could be shared for a root that no station had

Found by the tester of the operator's tools.

**How it showed.** All stations were restored, and a boat brought all its commits back. They settled in one epoch, so its earlier roots were not made again.
`tag --share` of one of those exited 0, and spent a name on a root that nobody could read. No `sync` said that an older tag was dead.

**Cause.** A claimed root was late only if a station had marked it as collected. One that no station knew was accepted.

**Fix.** The answer to a claim lists the roots that no station in reach knows, and says whether all have answered. If they have, such a tag is late, and `tag --share` exits 1.
Otherwise `tag --share` exits 3, and a tag is late only if it was so before. Roots that the peer merged by itself don't count, as stations never know them.

**Test.** `TestATagOfARootThatARestoreHasLostIsLateAndNotShared`.

**Cost.** `ClaimAnswer.Unknown` and `Everyone`, in protocol 6. Older boats are told nothing, and can still share such a root. A root can't be shared while all stations that know it are out of reach.

## In a large fleet

The tester of that fix found that all stations were asked only when a claim was news, and after that only the witnesses. So if one was down at the first call, the tag was never called late.
Now all are asked whenever none is down and the station doesn't know a claimed root, other than a merge. That costs such a member's syncs a message to every station, until it deletes the tag.
`TestInALargeFleetAnOldClaimHearsThatNoStationKnowsItsRoot`.

## Still open

The lost root is not made again, although its commits may be ashore. So a shared tag from after the backup can't be read, and only a member who has it as a tag of its own is told.
Stations would have to list a root on a member's word, and rebuild it from all commits to find out whether it is true. Any member could then keep them at that, so it was not done.
`TestKnownBugATaggedRootThatARestoreHasLostIsNotMadeAgain` shows it.
