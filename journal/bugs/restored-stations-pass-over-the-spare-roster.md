# Restored stations passed over the spare roster

Found by the tester of the operator's tools.

**How it showed.** In both cases `query` gave old records, `sync` said `fresh`, and a shared tag was given to a second root.
- The founder had retired. Its successor was restored beside its old folder, to when it was the only station.
- Two of five stations were restored and rebooted, to when they were the whole fleet, and were cut off from the other three.

**Cause.** The [spare roster](restored-founder-believes-it-is-alone.md#the-spare-roster) was made for a lone founder. Only the oldest station kept one, and only a roster without
another station took from it. A copy waited only while its roster had never listed another, so a retired founder counted as having heard of the others.

**Fix.** Every station that has had company keeps a spare, and goes by it whatever its roster lists.
- In the same place, one that was alone merges all of it. Otherwise it takes only the stations that are new to it, and so no revocations, nor addresses that an experiment gave to the others.
- Beside its old folder it takes nothing, and waits until its roster has heard of each active station in the spare, or has revoked it. Meanwhile it leaves that spare as it is.
- As before, an original takes nothing from the spare of its copy, and nobody waits for a station that has retired.

**Tests.** `TestStationsThatAreRestoredToWhenTheyWereTheFleetWaitForTheOthers`. In `internal/member`: `TestASuccessorThatIsRestoredBesideItsOldFolderDoesNotTakeItselfForAlone`, `TestAStationThatIsRestoredToASmallerFleetGetsTheOthersBack` and
`TestAStationOfASmallerFleetThatIsRestoredBesideItsOldFolderWaitsForTheOthers`. `TestAnExperimentWithACopyOfAFleetLeavesTheOriginalAsItWas` is the reverse.
With real processes, two of five that were restored in place, or beside their folders, exited 3 while cut off, and had the fleet's root once they were not.

**Cost.** Two fsyncs on every station at each change of the roster. To go back on purpose to a smaller fleet, the spare must now be deleted on each machine.

**Broken, and fixed.** At first every station in its old place merged all of the spare. A tester of this fix restored a full backup of five, of which three had since been retired and revoked.
The other two shut those out again, though they alone had some of the data, and queries exited 3. `TestAFullBackupKeepsTheStationsThatHaveLeftSince` fails without the correction, and the tester's script passes.

**What is left.** If all the stations of an earlier fleet go back to it on machines that have no spare, nothing tells them from a fleet that never grew.
That is the [known issue](restored-founder-believes-it-is-alone.md#still-open) of the lone founder, with more stations (`TestKnownBugStationsThatAreRestoredOnOtherMachinesTakeThemselvesForTheFleet`).
