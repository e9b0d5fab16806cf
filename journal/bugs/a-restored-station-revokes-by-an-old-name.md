# A restored station revoked the member that used to have a name

Found by a tester, with real processes, in an attempt to break [the fix of names](a-name-from-another-folder-is-lost.md).

**How it showed.** After a backup, a boat was renamed and another was given its name. The founder was restored, and the other stations were silent for 4 s. `revoke NAME` exited 0, and had shut out the first boat for good.

**Cause.** The name was looked up in the old directory, after at most 2 s for a newer one.

**Fix.** A station looks a name up only once it has caught up, serving or not. Until then it waits, and exits 3 with nothing changed. An id or a token needs no wait.

**Test.** `TestARestoredStationRevokesNobodyByANameThatHasChangedHands`. The run with real processes then revoked the right boat.

**Cost.** After a reboot, while too many others are down, `revoke` and `name` need the id, which `members` lists.

## Attempts to break it
**A second folder with the atlas key did the same.** It had a name aboard which the founder then moved to another boat. With the stations paused for 4 s, `revoke NAME` exited 0 and shut out the first boat for good.
That happened with real processes on a boat, and on a station that had been switched off and whose disk was current. Both gave up on newer names after 2 s. A station that serves didn't ask at all.

**Fix.** Any folder with the key now hears half the witnesses before it looks a name up, and otherwise exits 3 with nothing changed. The same runs then revoked the right boat.
`TestAFolderThatHasNotHeardTheWitnessesRevokesNobodyByName` and `TestAStationThatWasAwayRevokesNobodyByANameThatAnotherFolderHasMoved` fail without it.
A name is like a commit in this: one that another folder gave while it was at sea, or while most witnesses were down, counts once it has reached them.

**Cost.** A few round trips. At sea, or while most witnesses are down, `revoke` and `name` need the id or the token; a revocation by name used to be saved then, with exit 3.
With three stations, a name worked as fast as before on the founder with one paused, at rest with one down, and after it had retired, serving or not.
