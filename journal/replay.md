# Repair and rescue copy commits one for one

## Problem
Two features had to stand in for commits that can't settle as they are: `repair`, for those that follow a lost one, and a rescue, for a revoked
boat's or those on a lost base. Each had its own way, and neither kept what the commits had said.

- `repair` copied runs, and then rewrote the import log to match. Patches of records that were out of reach were **set aside** in commits outside the head.
  Each copy had a note, from which a later sync worked out a commit to **reconcile** them with a lost commit that turned up.
- `pending --edits` listed edits by record, and guessed the fewest concurrent **sides** that would give the same state.

That was 1,900 lines. A dozen accounts in `bugs/` are about them, and six known issues were open. Most were an interplay of two of these mechanisms.

## Choice
One **replay** (`internal/db/recovery`) copies each commit with its edits, time, header and origin, under a new writer for each old one. Its parent is the old parent,
with copies for originals, less what is lost. Values sort by origin, and imports and reverts name origins, so nothing else needs rewriting. Repair, the opening of a
damaged journal, a rescue file and a file of an earlier build all fill a `Script`, and hand it to that one function.

It is not smaller: with the spares, the checks of a file, and the readers of earlier files and folders, it is 3,700 lines. The replay itself is 900.

Where a copy can't be right, nothing is done. `repair` exits 3 if the lost commit has left the peer ([why](limits-of-recovery.md)), or if the copies need a record
that is out of reach. Setting edits aside kept the kept area readable at sea, but such a commit is concurrent with all that the crew does next. The error names the records,
and putting each again lets the repair go on at sea.

### A second copy makes repair rare
| Option | Why not, or why |
|---|---|
| A spare chunk in the same pack, as sealed small commits had | It survives a sector, but not a lost or cut file. Large commits had none |
| A second store, with an index | Twice the opening and the recovery, for chunks that are only ever read in order |
| **A file for each run, with its chunk and blocks** | It needs no index and no metadata. So it also brings back commits whose *head* was lost with the pack |

The spare is written after the head is saved. Written before, it could bring back a commit that had failed. It is dropped when its run is listed and no longer aboard.
My first rule was "not aboard", which would have deleted the spares just after the head had lost those commits.

Measured with timers around the two steps, on a shared machine with a load of 27 to 34 on 32 cores, over loopback. Each cell has five runs.

| Command | Spares and notes | Whole command |
|---|---|---|
| `commit` of 200,000 puts; the spare has 5.9 MB | 13 to 22 ms | 830 to 968 ms |
| The `sync` that hands it over | 21 to 42 ms | 1,010 to 1,230 ms. Over a boat's link the floor is about 16 s |
| A `sync` of one put | 3 to 8 ms | 42 to 59 ms |
| The 500th import with no sync between (two runs) | 8 ms | 61 to 63 ms |
| The `sync` of those 500 (one run) | 88 ms | 266 ms |

Whole commands, in turn with a build that has neither, gave medians of 947 against 905 ms for the commit, and 1,124 against 1,189 ms for the sync. That is within this machine's noise.
A small commit pays nothing until it is sealed. No byte is added on the link. A boat's pending commits take twice their room, and a full disk does without the spare.

### Knowing that a commit has never left
The old note of what was sent was written after sending, and synced at the end of the call, so a crash in between made a sent commit look safe to give up. A peer that
fetched a boat's commits to read its root left no note either. The note is now the other way round: `unsent/` is saved with the run, and deleted durably before the run
leaves by any way. A lost note errs on the safe side.

One fsync for each run would have cost a call hundreds. Marking everything at the first is wrong in the commonest case: the sync that finds the damage would mark the damaged
run as sent. So the first run to leave has all unsent runs read, and those that can be read are marked together.

### Finding earlier copies
A rescue that is done twice must add nothing, or the second set of copies brings back whatever was corrected since the first. A root's log lists only writers.

| Option | Why not, or why |
|---|---|
| Derive the new writer from the old, so that the same member makes the same commits | Another member doesn't. A file that was edited in between forks the writer |
| Look for the origin in the records | It is gone once the value is replaced, which is the case that matters |
| Give the copy's writer the origin's first bits | With the ledger's mark as well, 6 bits is all that can be drawn for. One in 64 of that day's writers would match by chance, and a rescue at sea would fail on them |
| **The origin's day, and a 14-bit tie to its writer; or the ledger's mark, and no tie** | One scan of a day of the log, 16,384 hashes for each new writer, and hardly a false match |

Skipping by origin alone was the plan. But a filtered file, or a forged one, would then keep the true edits out. So a replay leaves out *edits*: those that a commit with the same
origin in the head has byte for byte. A rescue in parts, and then whole, adds each edit once.

### The file
A header line for each commit, its edits, and a first and a last line. A person may change or remove edits and whole commits, as the boat may have been stolen.

| The file is | Then |
|---|---|
| cut anywhere, or lacks its start or a header | Refused. The last line and each header's count tell |
| saved with CRLF, a BOM or in UTF-16 | Read |
| put through a code page, as `>` does in Windows PowerShell | Refused. It looks like an edit by hand, so the last line has four test letters if the file is not all ASCII |
| without the put of a record that it patches | Refused, and so is a patch of a record that was lost with the base |
| given another origin, or other values | Committed, in the rescuer's name. Authors go by dots, and only its own member's copy enters a ledger |

Signing the file was weighed. It proves only that a stolen key wrote it.

With a lost base, the old rescue committed on the head, and so replaced in silence what others had written since the restore. The file now names those commits as tips over
an earlier root, and the replay keeps those that the head has, or has copies of. A base that no station knows needs `--root`, or a note that `--back-to` took it.
At sea no base is taken for lost. My first version let `--root` stand in there, which replaced values that the boat had never seen.

A parent can also name commits that have settled since, and so are not in the file. A member that had not synced took those for lost, which made false conflicts. The random test of
`test/oracle` found that. The first line now names the boat's base in that case, and the rescuer moves to it first.

A million imported rows make a file of 233 MB. It is printed in 3 s and 317 MiB, and committed in 8 s and 567 MiB.

### Earlier folders
Edits that were set aside stay carried, so the next sync settles them, and a rescue has them. The migration replays them without those of records that the member has put since,
which is the part of reconciling that can be done at once. If a commit that an earlier build gave up still turns up, its values are conflicts, and the folder warns of that.

## Checked
- `TestRepair_CostsOnlyTheLostRun` compares each repair in 200 random voyages with the same commits applied by hand, less the lost run. `TestRescue_GivesWhatASyncWould` compares 300 rescues
  with a sync, repeats each by another member, and then lets the originals arrive.
- The power is cut at each write of a repair, and of a journal's replay. Each file and sector of a boat's store is lost in turn.
- Real processes had a sector zeroed, and a pack cut in half, zeroed or deleted with and without the index. All 25,002 records settled each time. With the packs deleted, a `sync` without
  a `repair` failed at first; a folder with losses now uses its spares as it opens. 24 repairs of 150,000 edits were killed once or twice at random, and each ended the same when it was run again.
- Folders of `5e6d719c` with set-aside edits, noted copies and a lost base, and that build's rescue files, lost no edit.

## What is left
- If an original arrives after its copy, without the later commits that replaced its values, those values are conflicts. That takes `--give-up`, or a rescue of commits that another boat also has.
- A rescuer had to sync first, and a backup gave up at sea what its original might have sent. [Both have since been fixed](bugs/breaking-import-undo-and-repair.md).

## Tests that were replaced
| Test | Why | Now |
|---|---|---|
| `TestADeletedRecordStaysDeletedIfACommitThatWasGivenUpTurnsUp`, `TestACommitThatWasGivenUpBringsNothingBackOnceItsBoatHasCalled`, `TestARepairLeavesNoTraceOnceTheLostCommitHasTurnedUp`, `TestTheFirstOfTwoLostRunsBringsNothingBack`, `TestAValueThatIsWrittenAgainDoesNotHideItsCorrection`, `TestALostCommitThatWasSentIsNotGivenUpAtSea` | Such a commit is not given up, and nothing reconciles. With `--give-up` the values stay as conflicts, which is weaker | `TestADeletedRecordStaysDeletedIfALostCommitTurnsUp`, `TestRepair_LostCommitThatHasLeft`, `TestGiveUp_…` |
| `TestACloneOfAWriterDoesNotPassForTheCommitsThatWereGivenUp` | It tested reconciling | `TestRescue_BesideACloneOfTheWriter` |
| All of `setaside_test.go` with its three known bugs, `…ASyncShowsASetAsideFieldBesideAnothersDelete`, `TestAPatchOfALostRecordLeavesTheKeptAreaReadable`, `TestASecondRepairKeepsWhatTheFirstHadLeftForLater`, `TestAnotherBoatsEditDoesNotHideAPatchThatIsLeftToBeCarried`, `TestRepairNamesTheRecords…`, and the rescues of set-aside patches and deletes in `reimport_test.go` | Nothing is set aside | `TestRepair_RecordOutOfReach`, `TestRepair_PatchOfALostRecord`, `TestRescue_Stories`, `TestMigrate_EditsThatWereSetAside` |
| The other rescues in `reimport_test.go` and `reboot_test.go`, with `…ARescueShowsAnImportedFieldThatAnothersImportLeftOut` | Moved | `TestRescue_Stories`, `TestRescue_AMembersOwnImportIsKnownToItsLedger` |
| The imports after a repair in `wreck_test.go` and `reimport_test.go`, with `…ARowThatAPatchShowedCountsAgainAfterARepair` | Moved. A row that a lost put had shown is no longer lost with it | `TestRepair_Imports` |
| `TestAnyOneLostRunLeavesTheOthersToSettle`, `TestNoRepairDestroysAValueThatNobodyHasReplaced`, `TestAnotherBoatsCommitIsNotGivenUpAtSea…`, `TestALostSectorOfTheJournal`, `TestNoLostFileOrSectorOfAStoreGoesUnreported`, `TestACommitThatMayComeBackSaysSo` | Moved | `TestGiveUp_…`, `TestRepair_AnotherBoatsCommit`, `TestJournal_LostSector`, `TestStore_…`, `TestFailedCommit_…` |
| The rescue in `season.txtar` | A copy keeps its time, so the later value of a conflict shows, as after a sync | The same script |
| `TestSmallCommitsThatWereSealedTogetherOutliveAnySector` | All runs have a spare | `TestSpares_PendingCommitsOutliveAnyFileOrSector` |
| `TestARepairFetchesTheRecordsOfLaterPatchesWhilePutsGoOn`, `TestGoingBackKeepsTheImportsThatItsRootHolds`, `TestALostPendingCommitCostsOnlyItself` | At sea the first expects exit 3. The second compares records, as an import makes a commit. The third deletes the spare too | The same names |

The reproduction `rescue-after-swap-drops-an-edit` takes the file's first line for an edit, so its set-up fails. It passes when it reads the third.

## Every line is an edit

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

The first layout gave the start, each header and the end a line of its own. The manual of `5e6d719c` says that `pending --edits` prints only edits, some of which start with `"rescue"`, and a script that read the first line as one failed.

| Layout | Outcome |
|---|---|
| Each header after its commit's edits | That script passes, but any that reads all lines still fails |
| The header in the key `rescue` of its commit's first edit | `grep -v` of a record takes headers with it, and the file is refused |
| The header on every line | About 400 bytes a row, and its message and tips, for a million rows |
| **The header on a commit's first 1,000 lines, and the start of its hash on the rest** | Chosen |

Commits without edits ride on a neighbour's line. As every line names its commit, edits whose header is gone can't pass for those of the commit before, which the first layout allowed if as many of that one's had been taken out.
The price is that the last line can't just be taken out, as that is what a cut file looks like. The refusal says what to put in its place.

`TestFile_Changed` runs all its cases on the first layout, and on this one with other line numbers. Its later version is 3 in place of 2.
