# A restored folder's import left out a row that its member had changed since the backup

**Found by** the reading of the known issues, and reproduced on the command line.

**How it showed.** A boat imported a count of 1, was backed up, and imported 2. Restored, it imported 1 again before it synced. That exited 0 as unchanged, and the count stayed 2.

**Cause.** The ledger is an index of the head's imports, and the head was the backup's.

**Fix.** Before it leaves out a row, a boat asks for the stations' root, and refuses the file if that has imports or reverts of its member's that the ledger lacks. That holds for an image of a disk too.
The ledger also notes which directory it is in. A folder that finds itself copied, has not synced since, and reaches no station exits 3. With `--corrects` it writes those rows, once.

| Option | Why not |
|---|---|
| A copy always writes its rows | The same file would put every correction made since in conflict, and revive deleted records, unasked |
| A copy always refuses | A folder that was only moved to another disk, in port, has nothing to doubt |
| The next sync writes what was left out | The row is gone by then, and the original folder may still be in use, with a later import that is the right one |

**Cost.** A boat's import that leaves out rows takes a few round trips more, and at sea up to a second, unless it has already waited for its records.

A backup that is copied over the folder, as by `cp -a backup/. folder`, leaves its directories as they are. The store's stamp shows that, also after a restart, and it then counts as copied.

A folder that was restored from an image has the bytes and inodes of one that was not. But its writer's last commit is also noted in memory, outside the folder. If that is another than the folder knows, it counts as copied too.

## What no rule can tell
A restart of the machine wipes that note. Take two boats at sea, each just restarted. One imported a count of 1, and was switched off. The other did the same, was imaged, imported 2, synced, and got its image back.
Their disks and memories are equal, and neither has a link. The same file must change nothing on the first, and write its row on the second. To refuse both would stop every log that is imported again at sea, after each restart,
and to write on both would put every correction made ashore in conflict.

Nor can any folder know of an import that is still pending on another boat. The row is then left out, and the same file writes it after a sync that has brought that import.

**Test.** `TestImportInARestoredFolder`, `TestImport_InAFolderThatWasRestoredInPlace`, `TestImport_InAFolderThatABackupWasCopiedOver`.
