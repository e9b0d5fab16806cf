# A sync reads its conflicts from the root that it returns

**The problem.** A sync reported what the stations had counted in the epoch that settled its commits. Its root could be later, and have more.
The boat counted by itself only when it guessed that another call had settled some of them, and a full boat that failed to count lost its conflicts for good.
Two tests showed this: a conflict made between two calls of one sync, and an interrupted count on a full disk.

| Option | Outcome |
|---|---|
| The boat reads the conflicts of all its records in every sync | Right, but it decodes its commits again and reads from the shore in each call. [That has cost 12 MB](bugs/a-cut-count-passes-for-no-conflicts.md) for 17,000 new records |
| The call's station does so | Not built. It moves those bytes to the busiest part of a burst |
| **The sequencer lists the suspects, and says when its list is whole** | Chosen. The boat reads only those, and nothing if there are none |

The sequencer knows what the boat had to guess: whether one of its epochs brought in all of a call's commits, and whether the tip has since moved by epochs alone.
So the boat's four guesses are gone. They had also missed a call that its station offers again to a new sequencer, whose root has the commits already.

The records that are still to be looked at are one note, written before the head moves and deleted once a user has been told. So the head always moves first, on a full disk too,
and a count that fails is `null` and left to the next sync. What an automatic sync has settled is reported by the next one that a user asks for.

**Cost.** A call with no conflicts reads and writes what it did. One with conflicts reads the same leaves, and writes and deletes the note, without a sync of the disk.
An automatic sync whose list is not whole decodes its commits once more.

`tools/portcall`, with 4 boats of 50,000 edits on 300,000 records and 5 stations, one run each. The machine was busy with other work, so times differed by a third either way, and are left out.

| Median call, before / after | Down in the sync, MB | Boat's CPU, s | Conflicts reported |
|---|---|---|---|
| Survey | 0.46 / 0.47 | 0.35 / 0.30 | 0 / 0 |
| Scattered | 0.47 / 0.48 | 0.38 / 0.33 | 0 / 0 |
| All boats correct the same records | 1.06 / 2.32 | 0.66 / 0.81 | 5,909 / 10,601 |

In the last row the worst call is the same, 2.34 / 2.35 MB. The bytes follow the conflicts that a call has to report, which depends on the epochs that the calls fall into.

**Tests that changed.** A sync that can't count exits 0 with `null`, where it exited 3. So `TestASyncThatCannotCountItsConflictsLeavesThemToTheNext`,
`TestAFullBoatThatCannotCountItsConflictsSaysSoAndMovesOn` and `…NoLaterSyncCountsWhatAFullBoatCouldNot` are the cases of `TestConflictsThatCannotBeCountedAreLeftToTheNextSync`.
`…ASyncMissesAConflictThatIsMadeBeforeItEnds` is `TestASyncNamesAConflictThatIsMadeBeforeItEnds`. In the sequencer's scenario `votes`, the earlier party to a conflict hears of it too.
