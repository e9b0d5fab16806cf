# A restart made a true ticket a 404

**Found by** a comparison of the documents.

**How it showed.** After a restart, `/api/import/outcome` answered 404 for an import that may have been saved.

**Cause.** Tickets were only in memory.

**Fix.** The last 256 are in a file. An import is noted as in doubt when its last record has been read, as nothing is
saved before, and then with its outcome. An older ticket, or one that was left in doubt, is 410, and says to look in the
log.

**What is left.** A peer that is killed while it checks or saves the records can't tell. That would need the note in the
commit's own batch, and `--update` may commit through the journal, which has none. An import with a ticket costs three
small flushed writes.

**Test.** `TestTicket`.
