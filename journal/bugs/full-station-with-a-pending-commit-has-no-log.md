# A full station with a pending commit answered no `log`

**Found by** the recorded check.

**How it showed.** `log`, `history`, `review` and `sync --to-file` exited 1.

**Cause.** They seal the journal into a run first. Only a boat could do that in memory, and only to send it.

**Fix.** Any peer that has no room seals in memory for any read. The commits stay in the journal.

**Test.** `TestFullDisk_FailsNoRead`.
