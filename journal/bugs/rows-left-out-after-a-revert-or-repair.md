# Rows were left out after a revert out of turn, or a repair

**How it showed.** A file and its correction were imported, and `repair` gave up both. The first file again was "unchanged", with exit 0, and its records were still missing.
So it was after a repair gave up a revert or the undoing of one, and after an import or revert was undone that was not the row's last.

**Cause.** The import log lets [the row before an undone import](the-usual-file-after-an-undone-import.md) stand again, and doesn't say which commit wrote that row. So nothing took it back when that commit was lost or undone.
And undoing a row's last revert turned the entry round, whatever had become of it since.

**Fix.** When in doubt, the row counts again.
- A repair that gives up commits forgets every earlier row. It lets go of rows whose last revert is lost or was committed again, and no revert has it hold them again.
- Undoing an older import or revert of a record forgets its earlier row, and lets go of the row if that deletes the record.
- Undoing a revert that another copy of the folder made has the log hold no row.
- An entry says if its row was not written because a head with pending commits showed it already. A repair lets go of those rows too.
- A repair's copy of an import has [its member's mark](restored-importer-skips-rows.md#the-log-catches-up) too, so that a restored folder learns of it.

**Test.** `TestNoRowIsLeftOutAfterARevertOutOfTurn`, `TestNoRowIsLeftOutAfterARepair`, `TestNoRowIsLeftOutAfterUndoingAnotherCopysRevert` and `TestARestoredFolderCatchesUpWithAnImportThatARepairHasCopied` in `internal/atlas`.

**Cost.** In those cases a file that was imported before can make conflicts of later corrections. A repair rewrites the entries of all corrected rows. A flag in an entry, in folder 4, which makes that of a new row 9 bytes longer.

## Attempts to break it
A throw-away random test imported three versions of a row and reverted any earlier root, in port and at sea, with `--replace`, reboots, repairs, and two live copies of the folder that took turns. Each import had to leave its row shown.
With repairs, 38 of 500 seasons had a row left out before the fix. Of 4,500 since, with repairs or two copies, one had, after two repairs, and that is mended too.
Not counted is a row that is still the last one imported, when the revert of an older commit has changed its record: the same file again changes nothing. That was 1% of seasons.

**Broken, and fixed.** Only `repair` let go of rows that a pending commit had shown. But such a commit also leaves the head when stations refuse it, as that of a revoked boat, or when the journal has lost it.
The file was then "unchanged" for good, and its records were missing or old. Those rows now count again in both cases (`TestNoRowIsLeftOutOnceTheCommitThatShowedItHasLeftTheHead`).
**Cost:** a sync that gives up refused commits waits for an import under way, and reads the log. If it can't write the log, it drops it, and all rows count as new to this folder.

**Broken, and fixed.** A copy of a row that a revert of `--replace` had brought back passed for edited, so the first file without it left it, and the same file again removed it. The first now does
(`TestACopyThatARevertHasRestoredIsNotLeftForTheSameFileToRemove`). A throw-away test found that in 8 of 2,400 seasons, with files of up to three like rows, `--replace`, reverts and their undoing, patches, exports and syncs.
No row was left out in those. In 700 with another member's fields, none went without being listed.

Giving up refused commits was then run at the same time as two imports, a revert and a commit, 120 times under the race detector. Nothing hung, and the next import never left the row out.
Imports that met the revert or the change of the log were told to import again.
