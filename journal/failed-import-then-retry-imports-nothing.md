# A save that failed was only half taken back

Covers `failed-import-then-retry-imports-nothing` and `failed-sync-stops-offline-reads`.

**How it showed.** An import failed at its last write, and the next try called every row unchanged. A sync that failed there left the kept area unreadable at sea.

**Cause.** A batch is visible before its fsync. When that failed, only the head was restored, and not the import log, the pins or whatever else was in the batch.
A failed `keep`, `release` or `tag` restored nothing. The undoing could itself fail on the same disk.

**Fix.** `Store.Save` remembers each key's old value, and restores them all in memory, which can't fail. It then tries once more to sync that.
Notes that only say what the store holds, such as the list of runs, stay: they are true, and other calls may have seen them.
What a full disk took of a write is overwritten. If the disk takes no write at all until the process ends, the batch may come back, but only whole.

**Test.** `TestACommandThatTheDiskFailsChangesNothingAndCanBeRepeated` in `internal/atlas` fails each read, write and fsync of six commands, once and for good, and repeats the command without a restart.

**Cost.** One lookup for each key that is saved.

## Attempts to break it
On a serving peer with real sockets, each operation of the disk was failed in turn, once and for good, under put, patch, import, revert, keep, release, sync, a swap and `gc`:
some 1,600 cases. No command that failed changed a kept area's records, but for a swap, and each worked when it was repeated.

**Open.** If an fsync fails, and the disk then takes no write until the process ends, what was written may or may not be on it. Nothing can be written to take it back.
A second mark that confirms it would only move the doubt to that mark's fsync. `TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites` shows it.
Counting only the entries that the journal's mirror has too, which gets them after the fsync, was tried. That test then passed, but `TestEveryReturnedRootSurvivesEveryFault` lost confirmed commits.
So the error now says when a change could not be taken back, and to look for it after a restart (`TestACommitThatMayComeBackSaysSo`). A full disk's error is as it was.
