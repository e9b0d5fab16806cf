# A backup from before folder version 4 left out a row that a later import had changed

**Found by** the reading of the journal.

**How it showed.** The member imported a second version after the backup, and someone patched that record. The restored folder took the first version for unchanged.

**Cause.** Those imports' writers have no mark, so only the record tells of them. It was asked only if it had one source.

**Fix.** Any source that is a later old import of the member puts the row in doubt, so it is written, and replaces that import.

**Test.** `edited_import_since_the_backup` in `TestOldLogInPort`.

**What remains.** At sea, with the record out of reach, the row is still left out. To write every such row would put all corrections since in conflict.

**Since then** that row is refused at sea: see [what earlier builds left unclear](../unclear-old-data.md).
