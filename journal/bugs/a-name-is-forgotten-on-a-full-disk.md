# A root that a query had named on a full disk was unknown after a stop

**How it showed.** With several writers' commits pending and no room at all, a query answered, and named its root. The peer was stopped, room was made, and a commit moved the head.
A read at that root then said that there was no such root.

**Cause.** The name of several commits is a hash of their log, and only a note says what it stands for. That note waited in memory for room, and for the next read.

**Fix.** While the head stays, its name can be worked out again, and the head can't move without room. So it moves only after the waiting names are listed (`keepNames`).
At its first move in a process, its own name is listed too, as the last process may have given that out.

**Test.** `TestARootThatAFullDiskCouldNotListIsKnownAfterAStop` in `internal/atlas`.

**Cost.** Once in a process, the head's name is worked out before a write, unless it is the journal's last commit. If that name is new, it takes one more fsync.

## Attempts to break it
A boat with 300 pending writers was restarted with only its reserve left. `keepNames` listed its head there, and `release` worked.
