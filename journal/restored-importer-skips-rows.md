# A restored folder left out rows that the member had corrected since

Covers `restored-importer-skips-rows`.

**How it showed.** A boat imported a file, was backed up, and imported a corrected one. The backup was restored and synced, and the first file imported again. That reported "unchanged", and the records kept the corrections.

**Cause.** A row that matched the folder's [import log](importing-again.md) was left out without a look at its record. A backup's log doesn't know of later imports.

**Fix.** The log alone decides only while the writer that imported the row has gone on unbroken, which the note outside the folder shows. Otherwise the record is looked up. If it has values of an import
of this member's that the log doesn't know, and that had another row, the row counts as a correction of that one. If the record is out of reach, and the head has commits of the row's writer that this folder didn't make,
the row is imported unchecked, as one that the log lacks would be.

The same went for an import that was reverted after the backup: its records stayed deleted. A revert of an import now ends that writer, and the lookup also finds a revert whose message names the row's import.

**Test.** `TestARestoredFolderImportsTheRowsThatItHasCorrectedSinceTheBackup` and `TestARestoredFolderImportsTheRowsThatItHasRevertedSinceTheBackup` in `internal/atlas`.

**Cost.** After a reboot or the revert of an import, and always on a system without `/dev/shm`, importing a file again reads its records, as its first import did. At sea that waits 3 s, or `--timeout`, and then goes on as before.
A new note for each of the folder's writers. At sea, a restored folder's import can make conflicts of others' corrections to rows that it had imported before.

**Still open** (`TestKnownBugARestoredFolderAtSeaLeavesOutRowsThatAnotherWriterCorrected`). The later import had a new writer, as after a reboot, and the record is out of reach. Nothing aboard then says whose that writer is,
or what it wrote, so the folder looks like any other after a reboot. To import the rows anyway would make conflicts of everybody's corrections whenever a file is imported again at sea.
By the code, a row is also left out if that later import had `--replace` and a new writer, as it then looks like an edit of the member's, which stays; or if it was made by a copy of the folder on another machine, while this one has not rebooted.
And so is one whose import was reverted after the backup, if its record is out of reach, or the revert had its own message or was given a settled root. `--replace` imports it.

## Attempts to break it
A random test plays imports, with credits and `--replace`, in port and at sea, and edits, deletes, reverts and rescues by two members, and reboots. It never restores, so a row that the log holds must always be left out
(`TestAFolderThatWasNeverRestoredAgreesWithItsImportLog`). It failed in 107 of 3,000 seasons, and since the fix in none of 2,000.

**Broken, and fixed.** The lookup took commits that the folder had made itself for news from after a backup. The same file again then made conflicts of later corrections, with no restore at all:
- after an import with a credit was reverted, and that was undone, as the first revert's values stay in the fields that were equal (`TestTheSameFileChangesNothingAfterARevertWasUndone`);
- after a member's rescue of its own import, whose rows lack the fields that were edited since.

It also read a whole journal once for each of the member's edits in it, which took 5 s for 1,500 patches (`TestTheSameFileDoesNotReadAJournalOnceForEachOfItsEdits`).

The folder now notes the last commit of each of its writers, in `made/`, and looks only at later ones. For an older build's commits, which have no such note, it passes over journals, and over reverts if the log knows of one that was undone.
A rescue that a member made of its own import with an older build can still be taken for a correction. Its row then makes conflicts, and no value is lost
(`TestKnownBugAnOlderBuildsRescueOfOnesOwnImportMakesTheSameFileConflict`, which takes away the notes in `made/` to stand for that build).

**What a reboot costs,** for a million rows that are all unchanged, against `3d70ca8`, which took 1.4 s and about 500 MB in each case:

| | Time | Memory |
|---|---|---|
| At sea, the import still pending | 2.6 s | 580 MB |
| At sea, the records not aboard | 4.4 s | 554 MB |
| In port, where it fetches 27 MB into the cache | 1.8 s | 552 MB |

**Held.** 700 more seasons had repairs of lost commits. In 900 others a boat was backed up, restored and rebooted at random, in port, and no row that differed from its last import was left out.
A restored folder does write a row again that it imported only after the backup, if the record has been edited since, or refuses it as another member's. Those are rows that its log doesn't know, as [the docs](../docs/formats.md) say.
