# Faults of disks that stay, and why

None of these was changed. Each was weighed by reading the code, and no other design was built or measured.

| What | Why it stays |
|---|---|
| A backup that is unpacked over a boat, or a drive that overwrites and keeps no copy, destroys newer small commits | The journal and its mirror are overwritten while no peer runs, so no later code can have their bytes. Only a name that no earlier copy has would save them: a journal named by its generation. That helps only if the journal was sealed in between, as both copies otherwise append under one name. A file for each commit always would, at a sync of the folder for each `put` |
| After such a restore, a tag that was deleted since the backup stays deleted | The later packs are still there, and say so. `LOST` tells how to have the backup as it was |
| A commit with no room for its spare has one copy | The spare is as large as the commit, so the choice is to refuse records at sea on a disk that can hold them. The spare is written at the first change of the head that finds room |
| A folder doesn't open if no sector of one pack can be read | That can't be told from a disk that is away for a moment. To open would report notes as lost and go back to an older head, which a read a minute later can't undo. Deleting the file gives it up |
| A station checks only an XXH3 fingerprint of nodes that it built itself | It hashed those very bytes as it wrote them, so the fingerprint only has to catch decay. What it sends is hashed by whoever reads it. To hash all again would cost speed in every epoch |
| Without `/dev/shm`, each command is a new writer, and pending commits grow with their square | A commit's parent names every pending writer, and is hashed. To go on with a writer, a folder must prove that it is no copy or restored image, which nothing on its own disk can. macOS and Windows would each need their own volatile store, and neither was at hand to test |

`TestKnownBugABackupOverABoatDestroysItsNewerCommits` shows the first, and `TestKnownBugACommitWithNoRoomForItsSpareDoesNotSurviveDamage` the third.
