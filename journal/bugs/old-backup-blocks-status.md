# After an old backup was copied over a journal, `status` exited 3

**Found by** [the tests of disks](leads-on-disks-and-files.md).

**How it showed.** A boat commits, syncs and commits again. A backup from before all that is copied over its folder. About every second time,
`status` then said "no peer in reach has commits 1 to 2".

**Cause.** The journal outlives the copy, so the head has two bases: the backup's, and the one under the journal's commit. They are in the order of their hashes.
Counting and naming took all that follows the first for pending. If that was the older, they looked for a commit that had settled in the other, together with one that was only in the journal.

**Fix.** Where a version has several bases, and not all that follows the first is aboard, a count or a name goes by what had settled when each commit was written.
`DB.LacksBase` looks at every base. So at sea `status` works in either order, and says that the root is damaged.

**Test.** `TestStatusOnceAnOldBackupIsCopiedOverAJournal`, in port and at sea.
