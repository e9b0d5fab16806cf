# A restored folder left out rows that the member had corrected since

Covers `restored-importer-skips-rows`.

**How it showed.** A boat imported a file, was backed up, and imported a corrected one. The backup was restored and synced, and the first file imported again. That reported "unchanged", and the records kept the corrections.

**Cause.** A row that matched the folder's [import log](../importing-again.md) was left out without a look at its record. A backup's log doesn't know of later imports.

**Fix.** The log alone decides only while the writer that imported the row has gone on unbroken, which the note outside the folder shows. Otherwise the record is looked up. If it has values of an import
of this member's that the log doesn't know, and that had another row, the row counts as a correction of that one. If the record is out of reach, and the head has commits of the row's writer that this folder didn't make,
the row is imported unchecked, as one that the log lacks would be.

The same went for an import that was reverted after the backup: its records stayed deleted. A revert of an import now ends that writer, and the lookup also finds a revert whose message names the row's import.

**Test.** `TestARestoredFolderImportsTheRowsThatItHasCorrectedSinceTheBackup` and `TestARestoredFolderImportsTheRowsThatItHasRevertedSinceTheBackup` in `internal/atlas`.

**Cost.** After a reboot or the revert of an import, and always on a system without `/dev/shm`, importing a file again reads its records, as its first import did. At sea that waits 3 s, or `--timeout`, and then goes on as before.
A new note for each of the folder's writers. At sea, a restored folder's import can make conflicts of others' corrections to rows that it had imported before.

## The log catches up
**How it showed.** The row was still left out if the later import had a new writer, as after a reboot, and the record was out of reach. So it was in port if that import had `--replace`, or was reverted with a message.

**Cause.** Nothing aboard says whose a writer is, so a restored folder looked like any other after a reboot.

**Fix.** A writer of imports, or of the revert of one, is now drawn until its id has a mark of its member, which one in 16,384 others has by chance. Each sync that settles looks for that mark among the writers that are new.
If one is the member's, and this folder did not make its commits, the log takes in their rows, and lets go of those that they revert. An import does the same with what a swap has brought.

Two other ways were weighed. To ask about every new writer costs each call what the whole fleet did. And to doubt the rows of a folder whose inodes have changed
misses a disk's image, and has every folder that was only moved make conflicts at sea.

**Test.** `TestASyncTellsARestoredFolderWhatItHasImportedSince`; `TestARestoredFolderCatchesUpWithItsMembersImportsAndReverts`, `TestOnlyAMembersImportsAreCaughtUpWith` and
`TestARestoredFolderAtSeaImportsRowsThatAnotherWriterCorrected` in `internal/atlas`. The last was the test of the known bug, and has the same check.

**Cost.** About 5 ms to draw such a writer. A folder that has imported compares two logs at each sync, both aboard, and fetches one run's head for every 16,384 writers that have changed. One of an older build does that once for all writers.
After a restore, the first sync fetches the member's imports since the backup. A note, in folder 4. No root or message changes.

## An older build's imports
**How it showed.** A backup of a build before folder 4 still left a row out at sea if that build had imported another version since, as its writers have no mark. Found by a reader of this file.

**Fix.** Only a log that such a build has left can lack those imports, as it opens no newer folder. So the first sync of that folder asks about every writer, once, and looks for the member's imports that have seen its last one.
The log lets go of their rows, and doesn't hold the new ones, since a revert of them might not be found.

**Test.** `TestAnOlderBuildsRestoredFolderCatchesUpWithThatBuildsImports` in `internal/atlas`.

**Cost.** After an upgrade from such a build, a folder that has imported lists all runs once, as `log` does, and fetches the heads of those of one commit that are later than its last import.
After a restore, the same file may make conflicts of others' corrections to those rows.

## Still open
An import that wrote nothing, as the record already showed its row, changes the log and nothing else. After a restore, the folder and the atlas are then byte for byte as if it had not been run, and there the earlier row
must be left out, or it would displace the correction. So that has no fix while such an import makes no commit (`TestKnownBugARestoredFolderMissesAnImportThatWroteNothing`).

**Tried, and taken out:** writing such a row all the same, if it differs from the one in the log. That is one line, and the known bug's test then passes. But that row is just what an export has, after somebody's correction.
So importing an export made a commit, called the row contested, and would have given the record the import's credit. `TestARemovedCopyOfARowIsDeletedUnlessItMayHaveBeenCorrected` failed on that. It harms ordinary use to mend a case that needs a restore.
The witnesses' note of that import's root was weighed too. It says neither which rows there were nor whether any differed, so the restored folder would have to doubt them all, and a nightly import of the same file would displace every correction.

An older build's import with `--replace` has the very edits of puts by hand, and its revert with a message those of patches. A row must be left out after those, so that has no fix either. Nor is its plain revert known at sea, or its import if the folder
is of version 1, or imports again before its first sync: those are found only by the lookup in port. `--replace` imports the row in all these cases.

## Attempts to break it
A random test plays imports, with credits and `--replace`, in port and at sea, and edits, deletes, reverts and rescues by two members, and reboots. It never restores, so a row that the log holds must always be left out
(`TestAFolderThatWasNeverRestoredAgreesWithItsImportLog`). It failed in 107 of 3,000 seasons, and since the fix in none of 2,000.

**Broken, and fixed.** The lookup took commits that the folder had made itself for news from after a backup. The same file again then made conflicts of later corrections, with no restore at all:
- after an import with a credit was reverted, and that was undone, as the first revert's values stay in the fields that were equal (`TestTheSameFileChangesNothingAfterARevertWasUndone`);
- after a member's rescue of its own import, whose rows lack the fields that were edited since.

It also read a whole journal once for each of the member's edits in it, which took 5 s for 1,500 patches (`TestTheSameFileDoesNotReadAJournalOnceForEachOfItsEdits`).

The folder now notes the last commit of each of its writers, in `made/`, and looks only at later ones. For an older build's commits, which have no such note, it passes over journals, and over reverts if the log knows of one that was undone.
A rescue that a member made of its own import with an older build could still be taken for a correction. But a correction has seen the import, and a rescue is made on the root before it, so the lookup now asks that too
(`TestTheSameFileChangesNothingAfterAnOlderBuildsRescueOfOnesOwnImport`, which was the test of the known bug, and takes away the notes in `made/` to stand for that build).

**What a reboot costs,** for a million rows that are all unchanged, against `3d70ca8`, which took 1.4 s and about 500 MB in each case:

| | Time | Memory |
|---|---|---|
| At sea, the import still pending | 2.6 s | 580 MB |
| At sea, the records not aboard | 4.4 s | 554 MB |
| In port, where it fetches 27 MB into the cache | 1.8 s | 552 MB |

**Held.** 700 more seasons had repairs of lost commits. In 900 others a boat was backed up, restored and rebooted at random, in port, and no row that differed from its last import was left out.
A restored folder does write a row again that it imported only after the backup, if the record has been edited since, or refuses it as another member's. Those are rows that its log doesn't know, as [the docs](../../docs/files.md) say.

**The log's catching up** was played in 2,000 throw-away seasons of 40 steps, in which a boat's disk was copied and put back at random, with and without a reboot, and with imports in port and at sea.
One row was left out, which is the case under "Still open". A backup from before the folder's first import has no log, and doesn't catch up, so that a boat which never imports asks about nobody.

**Two live copies** of a folder took turns in 2,500 seasons. Undoing in one a revert that the other had made [left a row out](rows-left-out-after-a-revert-or-repair.md), which is fixed.
Folders of `d609c87` and `56b416f`, with a corrected import, were opened by this build as processes. The same file changed nothing, and after its revert both versions were imported, with no conflict.

## Since the ledger
Every import is a commit, and a row that was only found unchanged is a `seen` edit. A restored folder reads those into [the ledger](../import-ledger.md) before its head moves (`TestRestoredFolder`).
