# Undoing an import at sea left deleted the copies that it had dropped

**How it showed.** A file with fewer exact copies of a row was imported at sea, and the next sync deleted the spare record. Reverting the import undid its other rows, and neither brought that record back nor listed it.
And once a correction of a like row had been undone, the file before it could be given a new id for that row, and so a second record.

**Cause.** That sync makes a commit of its own, and the log then forgot which import it was for. Like rows were matched only with entries that the log held.

**Fix.** The entry goes on naming its import, whose revert brings the record back, or lists it if it has been written since. Like rows are matched with the row that [stands again](the-usual-file-after-an-undone-import.md).

**Test.** `TestUndoingAnImportAtSeaBringsBackTheCopiesThatASyncRemovedForIt` and `TestLikeRowsKeepTheirIDsAfterACorrectionWasUndone` in `internal/atlas`.

**Cost.** Undoing an import reads the folder's whole import log. Another folder has no such entry: there the sync's commit is reverted by its own root, which `log` lists.

## Attempts to break it
A throw-away random test imported eight files of one to four like rows, in port and at sea, and reverted over half of them, before or after the sync. Of 600 seasons, a revert left other records than there had been in 32,
and the file before it changed them in 74. Since the fix that is none of 1,000, and 2. The one of those that was read removed a copy that its file doesn't have. No row of a file was ever missing, also with restores.
In 3% of the seasons an import had a needless conflict with the member's own earlier value, as the log names only a row's last revert or removal. With restores that was 17%.
That is [no bug](the-usual-file-after-an-undone-import.md#attempts-to-break-it). In 500 more seasons, reverts were undone too, and another member deleted copies. No row of a file was missing, and no revert brought such a copy back.
