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

## A count that is not known is never 0

**The problem.** [Twice under faults](promise-checker.md#a-stations-sync-that-was-not-fresh-reported-no-conflicts), a station's sync returned a settled root
with conflicts of its commits, and counted 0. A change of sequencer was suspected, but reading the sequencer's paths showed no hole.
The histories did: both syncs had `--no-wait`, one of them in the body of its HTTP request. Such a sync ends at the hand-over and returns the head.
A station's head follows the shore, and had settled in those few milliseconds. Only a sync that had waited was counted, so the count kept its zero value.
No fault is needed, and `fresh` was false only because nobody had asked.

**The rule.** A count is read from the settled root that the sync returns, in one place, however the sync came by that root. Any other count is `null`.

| Way to a false 0 | What closes it |
|---|---|
| `--no-wait` or a swap returns a head that has settled | It is counted. A swap reads only what is aboard |
| Either returns a head that is pending | The count is `null` |
| The head leaves commits behind that no call has answered for, so that even later syncs miss them. A boat commits on a newer root that has them, or a station's call ends before it hears of its hand-over | They are noted in the batch that moves the head, and the next sync takes them up |
| An only station's `import`, or `retire`, syncs and drops the result, which counted as telling the user | Such a sync leaves the count to the next |
| The note of suspects can't be decoded, and passed for an empty one | The count is `null` once, with the reason |

| Option | Outcome |
|---|---|
| Always `null` after `--no-wait` and swaps | Needs another field or an error for Go callers, as `Settled` would not tell, and closes only the first two ways |
| Note the suspects before every upload | Decodes every call's commits again, which the sequencer's list is there to spare |
| Decode the commits as the head leaves them behind | A station's head mostly moves before its own call ends, so each large import would be decoded again under the write lock |
| **Note only their runs, and let a call strike off those that it answers for** | Chosen. A boat's usual call writes nothing more, and scans an empty prefix twice. That was not timed |

A sync that no user reads still takes the sequencer's list as of its own root. A conflict that another member makes later, in another of its records,
is reported by that member's sync, and listed by `conflicts`.
