# A backup that was unpacked over the folder went unnoticed

**Found by** the tests of operations.

**How it showed.** After `tar -x` into all stations' folders and a reboot, a `sync` was fresh without a commit of an earlier fresh one, and a shared tag got a second root.

**Cause.** A copy was known only by the inode and birth time of the `store` directory, which such a restore keeps.

**Options.**

| Option | Why not, or why |
|---|---|
| The inodes of the files | `cp` and `rsync --inplace` keep them |
| The change time of a file that is never written | `rsync` leaves that file alone. And `chown`, `chmod` or a backup by hard links changes it, so that the next power cut would need an operator |
| A file's time, noted in that file | A power cut can keep a new time with old contents |
| **A file that is made anew as the store changes, and a note of which file it is** | Chosen. It needn't even be copied: the restored note names a file that no longer exists |

**Fix.** `store/stamp` is renewed when a station starts, and, if its acknowledged notes have changed, every 5 s and as it closes. The note names the new file and the old, and is durable before the rename.

**Limits.** A snapshot of a running station, a crash within 5 s, and a restore that leaves the stamp as it is, still pass for a power cut. Without birth times, as off Linux, a copy may by chance get the same inode.

**Cost.** Three fsyncs for each renewal, beside the commits' path.

**Test.** `TestRestore_overTheFolder` in `test/e2e/restore`. The harness's `Image`, which stands for a disk that goes back block by block, was itself such a copy. It now puts the very file of the stamp back.
