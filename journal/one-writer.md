# One writer a folder, and files that lose their names

**The problem.** Three finds had one root: the store trusted a name that it had looked at once.
[A deleted `LOCK`](bugs/lost-lock-loses-commits.md) and [a symbolic link](bugs/symlink-opens-a-folder-twice.md) each let a second writer in, and
[a deleted pack](bugs/deleted-pack-passes-every-check.md) went on taking writes and passing checks.

## The lock
| Option | Why not, or why |
|---|---|
| Resolve links before locking | Misses bind mounts, and the deleted file |
| A lock of the open file (`F_OFD_SETLK`) on `LOCK` | Linux only, and misses the deleted file |
| Look at `LOCK` before each write | The second writer has confirmed commits by then |
| `flock` on the directory alone | On a network file system that may hold on one machine only, and a running older build doesn't see it |
| **`flock` on the directory, and then the file as before** | Chosen. A second opening never gets as far as the file, so it can't drop the process's lock on it by closing it |

Windows needs nothing new: Pebble opens `LOCK` with no sharing, so no name opens it again, and it can't be deleted. That is read from its source; the Windows and macOS builds were only compiled and vetted.
As the directory's lock writes nothing, it also replaced the special lock for [a full btrfs](bugs/a-full-btrfs-opens-no-folder.md), now on macOS too.

The directory itself can be deleted, and made again by a second process. So the first compares it with the one that it holds before it replaces a journal or writes a pack back, and from then on confirms nothing.

## A deleted pack
| Option | Why not, or why |
|---|---|
| Fail all writes until a restart | The restart is what destroys the data |
| Count it as lost, and fetch it again | An only station, or a boat at sea, has nowhere to fetch from, while the bytes are still readable through the open file |
| **Write it back from the open file; count it as lost only if it isn't open** | Chosen. It needs room for one pack, and writes fail until there is that |

The first version refused a write if the look at its name failed for any reason. `TestASaveThatWorkedIsNotErasedWithOneThatFailedBeforeIt` showed that to be worse: a disk that dies just after a good fsync
then reports a durable write as failed. Only a name that is known to be gone refuses it.

Deleting all packs five times a second, under four writers and a scrub, lost none of 800 saves, but crashed in one run of three: a scrub reads packs without the store's gate, and met the moment in which a pack had no reader.
The reader is now swapped in one step, and a read that this cuts short is repeated (`TestDeletedPack_isWrittenBackUnderARead`). The same trial had a pack reported as lost that a collection had just emptied (`TestDeletedPack_isNoLossOnceRewritten`).

**Cost.** A `stat` and an `fstat` for each fsync of a pack, three such pairs for a journal's entry, and one for each pack every 5 s while serving.
