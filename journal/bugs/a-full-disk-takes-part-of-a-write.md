# On a real full disk, a commit that had failed came back

**How it showed.** A boat's folder was on a small tmpfs or ext4, which was filled before each command. `put` exited 1 with "the disk is full", and the next `query` had the record.
On a serving peer it turned up after a later restart. The error did not say that this might happen. Four of six runs of 50 s met it.

**Cause.** The store overwrites what a failed write has left, and went by the count that `WriteAt` returns. The tests' disks return how much they took.
`os.File` returns 0 with any error, so on a real disk nothing was ever overwritten. An entry or a batch is written twice, and one copy is enough to bring it back.

**Fix.** After a failed write, the file's size says how much may be there (`appendAt`).

**Test.** `TestWhatAFullDiskTookWithoutSayingSoDoesNotComeBack` in `internal/chunk`.

**Cost.** One `stat` after a write that has failed.

## Attempts to break it
Some 5,000 commands ran on tmpfs and ext4 with 0 bytes to 3 MiB free: put, patch, delete, large commits, import, revert, tag, keep, sync, `gc` and `repair`, on a boat and on a station,
serving and not, with `kill -9` in between. After each, a query was compared with a model. No command that failed changed a record, and each folder synced and verified in the end.

Some 1,600 more ran on an ext4 whose device ran out of room under it, so that real fsyncs failed and the file system turned read-only. In 445 power cuts, made by copying the device, no saved commit was lost and no loss was reported.

The test was seen to fail with the count of `WriteAt` put back.
