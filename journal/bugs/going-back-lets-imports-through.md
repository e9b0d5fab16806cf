# After `repair --back-to`, two kinds of import were no longer refused

Found by the tester of [the fix before](going-back-forgets-imports.md).

**How it showed.** On a station that had imported anything since the root:
- `c.csv` replaced the records of `c_V01.csv` with exit 0, and that file's own correction was refused.
- A file whose import had been given up was taken over another member's different record, which became conflicts.

**Cause.** The catch-up built each entry of the import log afresh, without the file's variant. And an entry that had let go of its row counted as an earlier import for good, even if the root had none of that id.

**Fix.** The first catch-up after going back keeps the variants. An entry that has let go is marked until an import of its id is found or made, and doesn't lift that refusal meanwhile.

**Tests.** `TestGoingBackKeepsWhichFileARowCameFrom` and `TestAnImportThatWasGivenUpIsRefusedOverAnothersRecord`.

**Cost.** A mark in entries, in folder 5. A row that the catch-up has yet to find, or can't as its import wrote nothing, is refused if another member's record differs.

**Broken, and fixed.** The variant that was kept is the last import's, even if that was given up. A tester of this fix reverted `c_V01.csv` and imported `c_V02.csv` after the root. After going back, V02 replaced V01's records.
If a whole writer is given up, as a revert's is, no file now fits such an entry, so a correction needs `--corrects` once. `TestGoingBackPastARevertTakesNoFileForTheOneThatARowCameFrom` fails without that.

## Still open
Such an entry still guards the member's own put, so a row whose import was given up is refused as "replaced" if the put came before it. Nothing is written, and `--replace` takes it.
The entry can't be told from one whose import wrote nothing, and without the guard that row would bring back fields that a later put had removed.
`TestKnownBugAnImportThatWasGivenUpIsRefusedOverAnEarlierPut` shows it.

A tester of the last change found two more, too late for a fix to be tried.
- A table that replaced another with `--replace` since the root does so again without it. So it does if the folder goes back twice with no `sync` between. `TestKnownBugGoingBackPastAReplaceLetsThatTableReplaceAgain`.
- After going back past any revert, a file whose import was given up needs `--corrects`, though none of its records is left. `TestKnownBugGoingBackPastARevertRefusesAFileOfWhichNothingIsLeft`.

## Since the ledger
An entry of [the ledger](../import-ledger.md) counts only while the head holds its commit, so going back has no code for imports. The three open cases are ordinary tests in `test/e2e/restore`.
