# Reading and freeing space with no byte free

**The problem.** Six reproductions and six known issues had a read, a start or a collection fail on a disk that another
program had filled. Most had one cause. A pack is a log, so records that wait in memory come before any later one, and each
sync fails until they are written.

**The rule.**

| Who | Gets |
|---|---|
| A read | Nothing from the disk. It borrows chunks, and what it must write waits in memory: a sealed run, a shared tag, a small merge |
| A user's durable note, such as `release` | An eighth of the ballast at a time, as before |
| A station's roster and names | The same, but they leave half, as other stations ask again and again |
| A collection | All of it, before its first step. Afterwards it takes back what it can |

Every store now has a ballast, of at least 512 KiB: 256 KiB may wait in memory, and the index needs room too.

| Option | Why not |
|---|---|
| Let any sync that fails take ballast | A station's routine notes would use it up long before an operator comes |
| Drop the waiting records | Later ones are sealed with their offsets, and the index and the layers above have seen them |
| Let any amount wait | A collection must write it all first |
| Keep the room that a collection was given | One that comes before any root has expired frees nothing, and the next has no ballast |

**The check.** `TestFullDisk_FailsNoRead` runs 27 reads on a boat, a reader, a station and an only station, whose disk takes no
write at all. It does so as they serve, with their memory for records used up, and after a restart. Beside the reported faults
it found that `changes` failed in two more ways.

**Cost.** 512 KiB in each small folder, which a backup may leave out.

**What is left.** A collection still needs the ballast's room, so [a program that takes each byte at once](bugs/no-byte-free-stops-gc-and-release.md)
stops it. To avoid that, the ballast would have to stay allocated, as room past the end of the newest pack, and the collection
would have to do without a checkpoint, which makes new files. That was not built: such a program also takes all that is freed.
