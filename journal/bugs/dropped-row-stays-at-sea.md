# A copy that a corrected file dropped stayed, at sea

Covers `dropped-row-stays-at-sea`.

**How it showed.** Three like rows were imported at sea, and then the file with two. The third record was settled with the others.

**Cause.** A record that was imported at sea may lie over another member's that is not aboard. A delete would hide that one, so none was made, and nothing came back to it.

**Fix.** The import marks such copies in its log. The next sync that settles deletes those that nobody has edited, and has that settled before it returns.

**Test.** `TestSpareCopiesThatWereOutOfReachAreRemovedLater` in `internal/atlas`; `TestASyncRemovesTheCopiesThatAnImportAtSeaCouldNot`.

**Cost.** The copy still shows aboard until then, as the import says. That sync reads the import log, and makes a second call. The removal is a commit of its own.

## Attempts to break it
**Broken twice, and fixed.** The sync deleted the copies even if the import that dropped them had been reverted (`TestTheCopiesThatAnUndoneImportDroppedStay`).
And with the import log of a backup, it deleted again a copy that an import or a revert had since brought back (`TestAnOldImportLogRemovesNoCopyThatHasComeBack`).
The entry now names the import that marked it. Reverting that import takes the mark away, and a copy is deleted only if all of it is from the row's own import, before that one.
The removal and the log are one save, so a crash can't repeat it.

**Cost.** 40 more bytes in a marked entry. A copy that was edited and then put back as it was stays, until the file is imported in port.

## Since the ledger
A sync makes no commit of its own. A copy whose only import is still pending is withdrawn at once. Any other stays in [the ledger](../import-ledger.md), and the next import of the file in port deletes it (`TestSpareCopies`).
