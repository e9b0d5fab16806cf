# Leads on disks and files

**Found by** the tests of disks and of stress, which had no time for them. Each was tried with the real binary, unless it says otherwise.

| Lead | Outcome |
|---|---|
| Running out of files or space on opening a file exits 2 | Fixed. Every failure to open was bad input, and now the machine's are not. `TestADiskWithNoInodeFreeIsNoBadInput` |
| `verify` advises `recompute` for a read error | By reading. Its message now puts the disk and `repair` first, and `recompute` only if other peers fail too. No test |
| At sea, after a lost pack, `status`, `pending --edits` and `sync --to-file` exit 3 | Doesn't reproduce: with all packs deleted and a commit in the journal, each exited 0 |
| After read errors, one export at sea lacked its credits | Not tried. By the code, an export now exits 3 if a commit with credits can't be read |
| A backup from before a boat's first commit, copied over its folder, blocks `status` and `sync` | `sync` works, and loses nothing. `status` exits 3 before it, if the journal has a commit that follows one which was synced since the backup: it can't list the pending commits. That was so in 7 of 11 tries. [Fixed since](old-backup-blocks-status.md) |
| If every command is a new writer, the disk grows with their square | Reproduces: 3, 11, 23 and 40 MB after 100 to 400 puts at sea, of which `gc` freed 23. A commit's parent names the tip of every pending writer, and that is part of its hash. Open, and no fix was tried: to name fewer, or to store a parent as a difference, would change the format of commits or of folders. `TestKnownBugTheDiskOfPendingWritersGrowsWithTheirSquare` |
| `notes-pile-up-in-shared-memory` | Only speed. With 250,000 notes, a command took 48 ms on average in place of 41, over 90 each on a busy machine. The one command a day that tidies took 1.3 s |
