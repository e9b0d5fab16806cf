# After a wrong import was undone, the usual file displaced corrections

**How it showed.** A boat imported its file, and others corrected some records. It then imported a wrong version, or gave `--replace` by mistake, and reverted that. The corrections were back.
But the next import of the usual file, which had not changed, made conflicts of them, and showed its own values. And a later correction could bring back a field that a put had removed, with no conflict.

**Cause.** The import log had one digest for a row. The revert let go of the wrong row, and the one before it had been forgotten.

**Fix.** An entry also has the digest of the row before. That row stands again while the later import is undone, unless the revert left some of it alone, or its own import is reverted too.
The log now names the writer of every such revert, and not only of one that the next import may replace. So undoing a revert that met a conflict has the log hold its row again, too.

**Test.** `TestTheUsualFileChangesNothingAfterAWrongImportWasUndone`, `TestARowCountsAgainOnceItsCorrectionAndItsImportAreUndone` and `TestAnImportAfterAnUndoneOneDoesNotBringBackWhatAPutRemoved` in `internal/atlas`.
The second passes without the fix: it guards against leaving out too much.

**Cost.** Nine more bytes for each corrected row in the log, in folder 4. The log goes back by one import. After two have been reverted, the row before them counts as a correction, and may make conflicts. No value is lost by that.

## Attempts to break it
A throw-away random test had three members import, edit, revert, reboot and sync, in port and at sea, with values that are unique and with values that recur. It reverted every other import at once,
and then imported the same file, imported the one before, or undid the revert. It compared records and conflicts with those before and after the import.

| In 2,500 seasons of 30 steps | Tried | Otherwise |
|---|---|---|
| The revert shows what was shown before, or lists the record | 3,924 | none |
| Undoing the revert shows what the import did | 775 | none |
| The same file shows what it did at first | 831 | none, though 89 had other conflicts |
| The file before changes nothing | 335 | one, where 72 of 216 did before the fix |

It also found a row that was left out for good. A file was imported, reverted and imported again, and then the first root was reverted once more. That deleted the records, as their values were the member's own and the same,
but the log went on holding the second import. It now lets go of that too (`TestARowCountsAgainIfItsFirstImportIsUndoneAfterASecond`).

The one in the table had `--replace` bring back a deleted record, so the file adds it again, as after any revert of rows that were new. The other conflicts come of a revert's being a commit:
a field that it unsets is in conflict with the row, if the record has values that no import may replace.

**Broken, and fixed.** The row before went on standing [after a repair, and after a revert out of turn](rows-left-out-after-a-revert-or-repair.md).
In 1,500 more seasons, with another member's patches and the member's own, no import replaced one of their values without a conflict.

**Needless conflicts are no bug.** With no edit but imports and reverts, at sea, 4% of seasons had one, and 10% with `--replace`. Those that were read came after a revert of `--replace`, or after two reverts of one row. A revert writes values as any edit does,
and at sea nothing tells whose they had been. The file's values are shown, and none is lost. To replace them on a guess could drop a correction that the revert had brought back. [The docs](../../docs/files.md) now say so.
