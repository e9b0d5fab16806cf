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

## A failed commit came back after a restart
**How it showed.** A full disk took the first copy of a journal entry, and had no room for the new journal that was to take it back. The commit exited 1 with "the disk is full", and was there after a restart.
On a disk that failed an fsync and then took no more writes, any commit could come back.

**Fix.** The journal overwrites such an entry with zeros, which needs no room. If even that fails, the commit's hash is noted in volatile storage, beside the note of its writer,
and the next opening drops that entry. The error says that a change could not be taken back exactly when the file may still have it, on a full disk too.

**Tests.** `TestACommitThatAFullDiskRefusedIsGoneOrSaysSo`, `TestASmallCommitThatADeadDiskFailedIsGoneAfterARestart` and `TestACommitThatMayComeBackSaysSo` in `internal/atlas`.

**Cost.** A look for that note at each opening with a journal.

**Open.** After a reboot that note is gone. The disk then has the same bytes as if the fsync had worked, the root had been returned and the power had gone, and in that case promise 1 demands the commit.
A second mark that confirms it would only move the doubt to that mark's fsync. Any order of writes has a last one on which the next opening's verdict depends. If the disk reports an error for that one and then takes no more,
it may or may not have kept it: success would risk a confirmed commit, and failure risks this. So the command fails, and says that it can't know.
`TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites` shows it.
Counting only the entries that the journal's mirror has too, which gets them after the fsync, was tried. That test then passed, but `TestEveryReturnedRootSurvivesEveryFault` lost confirmed commits.
A large commit [has a note of its own](#a-large-commit-came-back-after-a-restart).

### Attempts to break it
By reading only, no way was found for the note or the zeros to take a commit that had returned its root. A commit that fails has used up its writer's claim, so no later one, in this folder or a copy, gets its hash.
The note drops only a journal's last entry, and the zeros cover only the bytes of the failed write.

On a real disk [the zeros were never written](a-full-disk-takes-part-of-a-write.md). With that mended, 4,800 commands ran with random system calls failing, once or up to 40 times in a row.
Three failed commits came back, all large ones, and each error had said that it might.

## A large commit came back after a restart
**How it showed.** The fsync of its batch failed, and the disk then refused the batch that was to take it back. The kernel still showed the first to the next process.

**Fix.** The store notes the batch's place in volatile storage, under the pack's name and size (`doubt.go`). The next opening zeroes that record's header, and so makes a torn write of it, as a power cut might have.
That must take nothing that was confirmed. The note is made only if no fsync has covered the batch, and while records wait in the buffer, so a later fsync has made the pack longer, and the note no longer names it.
Another user, who can't see the note, confirms the batch by opening the folder: the pack gets a mark, and the receipt lists the batch. It then stays, with all that was built on it.
The note is used once, so a commit that one opening has shown doesn't go at the next. It serves every `Save`: an import, a revert, `keep`, `release` and tags.

**Test.** `TestALargeCommitThatADeadDiskFailedIsGoneAfterARestart` in `internal/atlas`, and `TestASaveThatCouldBeOnlyPartlyTakenBackIsGoneAfterARestart` in `internal/chunk`. The tests' peers now give the store their folder of notes.

**Cost.** A look for the note at each opening. No format changes.

What stays open is as for a small commit: a reboot, another user, or a system with no volatile storage. The opening then sees only the disk.

### Attempts to break it
Real processes made 40 large commits while each fsync of the pack failed, and each write after a random one. Before the fix, 20 of the 27 that exited 1 were there afterwards. With it, none of 33 was, also after a further commit and the loss of the index.
All that exited 0 were there.

A second attempt made the erasing take what was confirmed, in three ways. All are mended, and each test, in `internal/chunk`, failed first.
- One save's fsync failed, another caller's then worked, and the disk died before the mark and the receipt. The note erased both saves. There is now no note after such an fsync, so that failed save can come back, as its error says.
  Test: `TestASaveThatWorkedIsNotErasedWithOneThatFailedBeforeIt`.
- A planted note, with the pack's name and size, erased batches that a mark confirmed. A mark now overrules it. Test: `TestANoteErasesNothingThatAMarkConfirms`.
- A pack with a torn end gets no mark, so only the receipt said that another user had confirmed the batch. Without a receipt, nothing is erased now. Test: `TestANoteErasesNothingWithoutTheReceipt`.

With real processes, a boat's import failed at the pack's fsync, and at each write from the first to the sixth on. It was gone each time. It was then repeated, and a copy of the failed folder was opened without the note and built on.
With the old note put back, both kept all their records, and verified. By reading, an erased commit has used up its writer's claim, so its dots are not used again.

A third attempt found no way to erase what was confirmed, but three in which a failed save came back without a reboot. All are mended, and each test, in `internal/chunk`, failed first.
- The next opening failed, as the disk was still away, and had used up the note. It now puts the note back. Test: `TestAnOpeningThatFailsDoesNotUseUpTheNote`.
- The next opening could read, but not write the zeros, and so showed the save. It now ends the pack there in memory and keeps the note, and no fsync succeeds before the zeros are written.
  Test: `TestAnOpeningThatCannotEraseAFailedSaveDoesNotShowIt`.
- A full disk took a few more bytes after the note was made, so that it no longer named the pack's size. `Close` now makes it again; a process that is killed just then does not. Test: `TestANoteFollowsAPackThatGrowsWithoutAnFsync`.

## What stays open
[The limits of recovery](../limits-of-recovery.md) has the proof that no rule closes it, and the default.
