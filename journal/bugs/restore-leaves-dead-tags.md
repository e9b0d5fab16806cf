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

## Making the root again
For stations to rebuild a root on a member's word would let any member keep them at that. So the member does it. When its claim finds the root lost, it merges that root's commits over one that the stations retain, compares the hash, and claims it as any merge, with an alias.
`TestRestore_aTaggedRootIsMadeAgain` shows it. `TestATagOfARootThatARestoreHasLostIsLateAndNotShared` now has a root that is too far for that, and the same checks.

## A root with many edits
A `sync` makes a root again only within 250,000 edits, as it may run unasked on a satellite link. Beyond that nothing could bring the root back.

**Fix.** To repeat a tag that was called late makes its root again whatever its size, and the `sync` names that command. Any member could already merge and tag as much, so it costs the stations nothing new.
A root that was collected stays so.

**Test.** `TestRestore_aTaggedRootWithManyEditsIsMadeAgainByItsTag`. The test before it wanted a `sync` to do that, where `TestATagOfARootThatARestoreHasLostIsLateAndNotShared` wants the opposite of the same `sync`.

## Still open
A root that only a station had tagged is lost with that tag. One whose log has a fork is not made again, as a version's tips can't name both branches (`TestKnownBugALostTaggedRootWithAForkIsNotMadeAgain`).
