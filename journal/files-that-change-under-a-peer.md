# Files that change under a peer

**The problem.** A synced drive replaces the files of a folder that is open. The store wrote its own bytes back, and so
[destroyed another machine's commit](bugs/serving-peer-overwrites-what-a-synced-drive-brings.md).

| Option | Outcome |
|---|---|
| Fail all writes until a restart | Loses nothing, but a boat at sea stops taking records, and nobody knows why |
| Replay what was added, as an opening would | Only right if this peer has written nothing meanwhile. The layers above hold the head in memory, and would save an older one over it |
| **Rename the newcomer, write our own back, and take it in as [a stray](files-of-another-copy.md)** | Chosen. One path already handles each mix of two copies' files |

**When a file is another's.** Its inode, size or time only says that it is worth a look, so that a driver which makes those
up costs no more than a rewrite. The content decides: a journal with an entry that this one never had, or a pack that is not the
start of ours. A journal now holds its entries in memory, and never reads them back. That replaced the code which wrote a
deleted one back, and which cut a newer one down to the count that it remembered.

**A new pack** of another machine is renamed too. Otherwise the next opening would take its head for the later one, and drop
the spares of what this peer had written meanwhile.

**Two machines that both serve** displace each other's packs for as long as the drive runs. To keep each such file in
`taken-in` would fill the disk, so only the last of each name stays. Its commits are in the store by then.

**A trial** of 200 random runs, in which two laptops served, wrote, synced and collected over such a drive, lost no commit. It showed two
other faults. A `gc` that came before the new files were taken in could exit 1, so it now takes them in first. And a stray pack
counted as damaged, which failed every `sync`, if its writer had skipped ordinals on the word of the other copy's receipt.

**Limits.** A file that arrives between the look and the rename is still written over. A drive that writes other bytes
into the very file, and keeps no copy, has destroyed ours before the store can know.
