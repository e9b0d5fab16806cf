# Three losses that no rule can prevent

Each has two runs that a peer can't tell apart when it must decide, and that need different answers. So each keeps a test that is expected to fail, and what is left to choose
is which way to err by default.

## A commit that was given up settles by way of another boat
`TestKnownBugACommitThatWasGivenUpSettlesByWayOfAnotherBoat`

Boat A puts a record in commit L, swaps with boat B, deletes the record in commit D, and then loses both its copies of L. No station has L.

| Run | Needs |
|---|---|
| 1. B sinks | D's edit settles without L, or a saved commit never settles (promises 1 and 11) |
| 2. B calls next year | The root that has L and D's edit lacks the record |

Until B calls, A's disk and every message are the same in both. If A waits, it fails run 1 for ever. So at some time it must hand over a commit D′ that settles without L.
A root takes a commit only with all of its parent, so the parent of D′ doesn't cover L. An edit changes only the values that its parent covers, which is the law that makes roots converge.
In run 2, L's values therefore stand beside D′, and so do they beside any later commit that was made before L arrived.

The proof rests on those two rules. A format could drop the second: a record would keep, for ever, which commits that it has never met are dead in it, and every commit after a repair would
add to that. It would not help commits that others make on D′, which have not seen L either. Mending afterwards was [built, and tried](bugs/lost-commit-is-not-reported.md#a-commit-that-was-given-up-turns-up):
the record is still back until A next calls, and that commit is concurrent with others' corrections.

**The default is to wait.** `repair` changes nothing and exits 3 if the commit has ever left the peer, and fetches it once B or a station has it in reach. No edit is lost or comes back
(`TestRepair_LostCommitThatHasLeft`). It takes two damaged copies to get there. Only a person can know that B has sunk, and says so with `--give-up`. If they are wrong,
nothing is lost: the later values show, and each that came back is listed as a conflict (`TestGiveUp_WhatComesBackIsListedAsAConflict`). A field that only L had, and a later put had removed, is back unlisted,
as beside any concurrent put. A rescue is the same choice, made by a person.

## A tag lapses for a copy that has never called
`TestKnownBugATagLapsesForACopyThatHasNeverCalled`

This proves only that the stations must collect the root. They keep its commits, so the copy could have it made again, and
the known issues list it as [a bug](breaking-sheets-and-folders.md#what-stays-open).

A folder tags a root, and later deletes the tag.

| Run | Needs |
|---|---|
| 1. There is no other folder | The root is collected in the end, or deleting a tag frees nothing, and disks fill |
| 2. The folder was copied in between, and the copy stays at sea | The root stays, as the copy has the tag (promise 30) |

Copying only reads the original, and the copy sends nothing. So the original and the stations are the same in both runs for as long as the voyage lasts, which has no bound. Whenever they collect in run 1,
they do in run 2. The copy knows that it is one, but has nobody to tell.

**The default is as late as an operator allows, and never silent.** Deleting the last tag starts a whole `--retention` anew. A copy that calls once in that time keeps the root. Until it has, its `status` says that the stations
have not heard of its tags, which it did not say before (`TestACopyThatHasNeverCalledSaysThatItsTagsAreNotClaimed`). If it comes too late, its first `sync` says so, and a read of the root is refused and never wrong.
No commit is lost. Never collecting a root that was once tagged is safer still, but gives every member a way to fill the stations' disks that only its revocation ends.

## A failed commit comes back if the disk takes no more writes
`TestKnownBugAFailedCommitComesBackIfTheDiskTakesNoMoreWrites`

A commit is some writes and fsyncs. Call W the last write on which it depends whether the next opening shows the commit. Every design has one: a mark that confirms W only becomes W itself.

| Run | Needs |
|---|---|
| 1. W reaches the disk, its fsync succeeds, the root is printed, and the power goes | The commit is there (promise 1) |
| 2. W reaches the disk, its fsync reports an error, the disk takes nothing more, and the machine reboots | The commit is not there, as the command failed |

The disk has the same bytes in both, and memory is gone. So the opening gives both the same answer. Nor can the command in run 2 report success: it sees the same error in a third run in which W never reached the disk.

**The default is to keep the commit, and to say so.** Dropping it would lose one that was confirmed. It comes back whole or not at all. The command exits 1, and its error says that the change could not be taken back,
exactly when it may return (`TestFailedCommit_SaysIfItMayComeBack`). Whenever one more write works, or the machine has not rebooted, it is taken back. A spare is written only after a commit is saved, so it adds no way back.
