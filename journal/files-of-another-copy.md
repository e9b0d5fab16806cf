# A folder is what its files say

## Conflicted copies
**The problem.** A boat's folder lay on a synced drive, and two laptops each saved a record at sea. The drive kept one
`commits.journal`, and saved the other as `commits (conflicted copy …).journal`. The store opens files by exact names, so
that commit never settled, and `sync` and `repair` exited 0.

**Which files count.**

| Option | Outcome |
|---|---|
| The names that sync programs give | Each has its own, some in the user's language |
| Any unknown name, or any with `.journal` or `.pack` in it | `.DS_Store` or `._commits.journal` would stop a boat |
| **Any that starts with an intact record** | Chosen. A pack's headers are sealed with a salt that only its name has, but a CRC can be run backwards, so its first header gives the salt. The payload's checksum then decides |

**What to do with them.**

| Option | Outcome |
|---|---|
| Fail, and have the user rebuild the other folder by renaming | Loses nothing, but takes a dozen careful steps, and at sea one side's records stay out of sight |
| Take in only journals, and leave sealed runs to their spares | A station has no spares, nor has a full boat |
| Open the other side as a store of links | exFAT has no links, and nothing says which stray is whose once there are three laptops |
| **Take in what each file says, as a swap would** | Chosen. A journal is sealed into a run. A pack gives its chunks, its listings of runs and its last head. On a station, the commits that only that head's root has count too |

The files then move to `store/taken-in`. To leave them would take them in at every opening, and bring back a commit that
a later repair had replaced. If any commit can't be had, the rest is taken, nothing moves, and `sync` and `repair` fail with the names.
`sync` hands over all else first.
The tags and kept queries that the other copy has made since the packs parted are added. Where one name means two roots, ours stays, and `LOST` has the other root.

**What we had missed.** A drive chooses file by file, so the journal may be one side's and the pack the other's. And
if one side has begun a new pack, both packs have their own names, and the later one's head wins with no stray pack at all.
So with any stray, every spare counts too, listed or not. A spare that is not listed is now used at any opening, where it took a `repair`.

**Cost.** Each opening and each sync lists the store's folder. It was not timed.

**Later.** A stray whose first record is damaged is known by another in its first 256 KiB: a journal's, or one under a salt that is in its name.
Two packs of one number used to stop the opening, with the advice to rename one. Now the one whose size fits the receipt stays, the other
and all past the receipt's last number become strays, and the index is made again. `LOST` says so, as a backup over later files looks the same.
`TestSyncedDrive_OpensThoughBothCopiesHaveCollected` has that.

**Limit.** A drive that overwrites a file and keeps no copy leaves only the spares: see [what is left](disks-what-is-left.md).

**Tests.** `TestSyncedDrive_LosesNoCommit` crosses four kinds of work on each side with three drives. `TestSyncedDrive` has the rest.

## A socket that is a link
**The problem.** `cp -al` links `peer.sock` too, so a `delete` in the copy deleted the original's record.

To compare paths fails for bind mounts and for a folder that was renamed. To count the socket's links would refuse the original
as well, and miss a symbolic link. So each call carries the device and inode of the directory that was named, and the peer
refuses any but its own. The copy doesn't open by itself either: its lock and its newest pack are the original's.
Windows gives no such numbers in a plain `stat`, and is not covered.

**Test.** `TestServer_TakesOnlyCommandsForItsOwnFolder`.
