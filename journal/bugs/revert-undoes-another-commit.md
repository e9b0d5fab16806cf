# Revert undid another commit than the one meant

Covers `revert-undoes-another-commit`, `revert-of-a-middle-commit-undoes-part-of-an-import`.

**How it showed.** Reverting the root of an import that wrote nothing, or of a sync, undid the newest commit, even another member's import. Reverting a middle commit of a large import undid those before it too.

**Cause.** Such commands return the head, which is also some commit's root. And the walk to an import's first commit never checked that it began at the last.

**Fix.** A peer notes the roots that it has returned from an import or revert that wrote nothing, or as the settled root of a sync, and refuses them unless `--anyway` is given. The page picks a commit
from the log, and so gives it. A settled root stands only for an import: the peer's own, or a station's. A part of an import is refused, and the error names the import's root.

**Test.** `TestUndoingWhatWroteNothingUndoesNothing`; `TestAPartOfAnImportIsNotReverted` and `TestAnImportOfARecordTooLargeForOneEditIsRevertedWhole` in `internal/atlas`.

**Cost.** One flag, and a small note for each such root, which is never removed. After an import that wrote nothing, undoing the commit before it takes `--anyway`.
The head that `status` or a dry run gives is not noted.

## On another peer
Covers `revert-of-an-idle-root-on-another-peer`.

**How it showed.** Only the folder that ran a command knew that it wrote nothing. On another peer, or after a restore, its root was just that of the commit before it, which was then undone.

**Fix.** The peer tells the witnesses of such a root: a station at once, and a boat at its next call. `revert` asks them, and refuses as it does aboard. A member who undoes its own commit is not
stopped by another's import, as the root is then also what its own command printed.

**Test.** `TestNoPeerUndoesTheCommitBeforeAnImportThatWroteNothing`, `TestEveryStationKnowsTheRootOfAnothersImportThatWroteNothing`.

**Cost.** Two methods, `directory.idle` (protocol 4) and `directory.idle.keep`, and a note of about 200 bytes on each witness for each such root, which is never removed.
A revert in port, and the sync after such an import, make one more call. That takes at most 5 s, or a quarter of `--timeout`, if the station or most witnesses are silent.
Undoing another's commit takes `--anyway` if any member's import has returned its root, and a hostile member can say that of any root.

## The note goes wherever the commits go
Covers `a-restored-importer-never-tells-its-idle-root`, in part.

**How it showed.** The commit could reach other peers without the note: by a swap, or by a sync that handed it over and then exited 3. And a revert in port took silent witnesses for a no.

**Fix.** A boat tells of such roots beside its call, and not only after it has succeeded. A swap passes them on, and the other boat carries them ashore. In port, undoing another member's commit
exits 3 unless enough witnesses answer, or `--anyway` is given.

**Test.** `TestASwapTellsOfAnImportThatWroteNothing`, `TestASyncThatGetsNowhereTellsOfAnImportThatWroteNothing`, `TestAnothersCommitIsNotUndoneWithoutTheWitnesses`.
The test of the known bug had the import before the swap, which is now the first of those. It has the swap before the import instead, and the same check.

**Cost.** A field in a swap's greeting, in protocol 5, of 32 bytes for each root that no station has been told of, up to 1,024. A field in the note, in folder 4.
While most witnesses are down, undoing another's commit takes `--anyway`, and is refused only after `--timeout`, or 15 s. With a timeout, a boat's revert of it takes one more round trip.

**Still open** (`TestKnownBugAnotherPeerUndoesTheCommitBeforeAnImportAtSeaThatWroteNothing`). No word of the import has left the importer: it has met nobody since, was restored first, or is of an older build.
Or the peer that reverts is at sea and has not heard, or made that commit.

**Why the first has no fix.** Take two stories. In both, a boat commits a patch, which returns root R, hands it over with `sync --no-wait`, and sails. In the second only, it then imports a file again, at sea.
In each, the crew radios the root that their last command printed, and the shore runs `revert` on it. The first must undo the patch, since revert undoes a commit whoever made it. The second must not.

1. The import changes nothing, so the boat has the same commits in both stories.
2. The same commits have one root, so its head is R in both.
3. An import prints a root that holds its rows and the peer's commits. The only one that the boat has is its head, R.
4. The boat is at sea, so nothing else reaches the shore. The shore's state and command are the same in both stories, and so is what it does.

One of these must go. An empty commit drops 1, and another name or spelling for R drops 2. Printing no root drops 3, which scripts rely on; printing the earlier import's root would have that import undone.
Asking for `--anyway` of every revert would do, since any commit may be the head of some boat that imported. But then the flag says nothing, and whoever holds the wrong root gives it as well.

An earlier form of this argument had the boat make a full `sync`. That was wrong: its head is then a settled root, which stands for no boat's commit, and `revert` refuses it everywhere.
The argument also says nothing of an importer that has called since.

**Nor can `revert` demand more of a commit that its own member didn't make.** It could demand `--anyway`, or proof that the root is nobody's head any more.

- Whatever it demands, it demands in both stories. So it refuses the first, where `revert ROOT` alone is promised to work.
- There is no such proof. The author's next call would not be one, as any boat that it has met may have the same head, and so may any that those have met. Only a call from every boat would be.
- A restored importer is the first story exactly: its folder, the shore and the command are all as if there had been no import.

So the two stories are one input, of which the contract asks two things. Undoing the commit that did return that root breaks it least: the revert says what it did, and can itself be reverted.
At sea the same holds of every root that the boat has not heard of, so a revert there still waits for nobody.

## Attempts to break the witnesses' notes
**Broken, and fixed.** Notes may use a disk's reserve, which commits may not. So a boat that told of made-up roots without end could leave the witnesses no room to collect.
A station that is down to its reserve now notes no more (`TestIdleRootsTakeNoneOfAStationsReserve` in `internal/directory`). **Cost:** a root that is told to a full station waits for a later sync.
Up to the reserve there is no bound, as there is none for a boat's commits, which fill a disk faster.

**Held,** with three stations as processes. Reverting another boat's patch took under 0.1 s, also with one station paused. At sea it failed as soon as with `3d70ca8`, with and without `--timeout`.
The sync after an import that wrote nothing sent 0.4 kB more.

**The need for the witnesses** was run with three stations as processes, and boats of `d609c87` and `56b416f`, which swapped and synced as before. With two stations paused, undoing another's commit exited 3 within 0.5 s
of its timeout, on a station and on a boat. With one paused it took 0.4 s. **Broken, and fixed:** a reader, who may not ask, exited 1 and not 2 (`TestAReadersRevertIsBadInput`).

**A boat's reserve.** A hostile boat could do by swaps what the witnesses refuse. A boat that is down to its reserve now notes no more such roots, as it takes no more commits (`TestAnotherBoatsIdleRootsTakeNoneOfTheReserve` in `internal/atlas`).
With processes, a boat undid another's commit at sea, with a station paused, and when boats of `d609c87` and `56b416f` had made it; a station did with another down.

The argument under "Why the first has no fix" was checked, and holds while such an import makes no commit and prints the head. It covers a peer that has had no word.

## Witnesses that lost their notes
**How it showed.** Once the witnesses had got empty disks one by one, or the station that was told had retired, `revert` of such a root undid the commit before it, with exit 0.

**Cause.** The notes were only on the witnesses that had been told. They were no part of catching up or of custody, and a witness that had not caught up could say no.

**Fix.** They are now kept as used tokens are. A station copies them before it has caught up, and pings carry their sum, so that `retire` and `all_copies` wait for them. Only a witness that has caught up counts.
Making them entries of the directory would have been shorter, but those are all in memory, and a boat that imports its file every night makes one a day. So a station keeps 256 sums, and copies the parts that differ.

**Test.** `TestAnEmptyDiskGetsBackTheRootOfAnImportThatWroteNothing` and `TestAStationThatRetiresHandsOnTheRootsOfImportsThatWroteNothing`; in `internal/directory`, `TestAWitnessThatHasNotCaughtUpDoesNotDenyAnIdleRoot`,
`TestStationsCopyEachOthersIdleRoots` and `TestAFullStationCopiesAFewIdleRootsAndThenDeniesNone`. `TestIdleRootsTakeNoneOfAStationsReserve` reads the same answer from a new field.

**Cost.** Shore 6 has a method, a field in an answer, and 9 more bytes in a ping. Catching up takes one more round trip, and a station reads its notes once after it starts. In a small fleet every station has them.
A full station copies 10,000 notes into its reserve. Beyond that it still catches up, but its no doesn't count, and `all_copies` and its own `retire` wait until it has room.

**Held,** with processes. Three stations of `fd2c534` were told of such a root, upgraded, and then emptied one by one. A boat of that build, a new one, a station at rest and one with another down all refused it.

### Attempts to break the copying
Four things broke. Each test failed before its fix, and all but the second are in `internal/directory`. No message has changed.

- **One boat could keep new and wiped stations from ever catching up.** It told of 420,000 made-up roots with one first byte, which took 9 s. That part no longer fitted in a batch, and revoking the boat would not have removed it.
  A member now adds no notes to a part in which it has 1,024, so some 260,000 in all; later ones are dropped, and `revert` on other peers doesn't know of them (`TestAMemberCannotFillOnePartOfTheIdleRoots`).
  A hostile station, or hundreds of members, can still fill a part. It is then cut off at 262,144 notes, and a station that gets it catches up but denies no root (`TestAPartThatIsTooLargeToCopyHoldsUpNoCatchingUp`).
- **An old disk that lacked only such notes passed for current,** if it went back block by block, as the memo didn't count them. It does now, which costs a write to volatile storage
  (`TestADiskThatLacksOnlyTheRootOfAnImportThatWroteNothingIsKnownToBeOld`).
- **Pings waited for the disk** while a note was stored, which may take a checkpoint of the index. They now wait only while all notes are read: at the start, and after a failed sync. That took 1.4 s for 420,000 (`TestAPingDoesNotWaitForADiskThatIsNotingIdleRoots`).
- **A station that once had no room might not count again until it restarted,** if it then got the notes from another station than the one it had asked. It now asks that one again, every minute (`TestAStationThatHadNoRoomForIdleRootsCountsAgain`).

The same tester found two more, which were known issues for a while.
- **A full station that was restarted forgot that it had had no room,** and denied roots until its next pull. It now keeps a note under `idle/short/`, before the pull counts (`TestAFullStationThatIsRestartedDeniesNoIdleRootThatItHadNoRoomFor`).
  A reader of that found that a station which caught up from a full one denied them too. It now lacks what that one lacks, until it has asked for itself (`TestAStationThatCatchesUpFromAFullOneDeniesNoIdleRootThatThisLacks`).
  **Cost:** a note in folder 5, and a field in shore 6. A station that can't write even that note doesn't catch up.
- **Stations never agreed on a part that was cut off,** as it was cut at the same note each time. The next pull now goes on from there (`TestStationsAgreeOnIdleRootsThatAHostileOneHasPiledUp`, `TestEveryPartOfTheIdleRootsCanBeCutOffAtOnce`).
  One pull still takes one page of a part, so a large one holds up no catching up. The station counts again after a pull that needs no pages. **Cost:** two fields in shore 6, and a question may have 32 KiB. A restart begins at the first page.

Nothing broke with real processes. Fleets of 10 and of 30 stations of `fd2c534` were told of such a root, and were all stopped and upgraded. Four of the oldest retired in turn, each in about a second, and two more were wiped.
`all_copies` came back each time, and `revert` refused that root before and after. Three stations of `d609c87`, which keeps no such notes, upgraded, retired and refilled too.

## Closed
Every import and revert now makes a commit, so step 1 above is no longer so, and the lists of roots are gone: see [the new revert](../revert-by-states.md). `TestRevertOfAnImportThatHasNotArrived`.
