# At sea, a boat could not put on a root on which it had just committed

Covers `a-parent-is-forgotten-at-sea`, which the checker's drills `older-root` and `foreign-parent` found.

**How it showed.** In port a boat committed with `--root R`, where R had never been its head. At sea, `put --root R` exited 3, as it could not find the root.

**Cause.** A root that other peers had been asked for was not noted. And if R was not a settled root but its commits had settled since,
each commit on it proved anew that the head holds it, from settled commits that are not aboard.

**Fix.** A boat lists the root once a commit on it is saved (`NoteParent`), and it is then retained and collected like a former head.
The head is known to hold the parent of any of its pending commits, so that needs no proof when it is out of reach (`buildsOn`).

A listed root's records are believed. So one that only another boat knew, or that the stations have collected, is not listed. It gets a note of its own, which serves
only to find a commit's parent, and only if other peers haven't answered within two seconds, or a quarter of the timeout. The roots of `resolve` and of a rescue's lines are listed or noted like any other.

A root that the boat has only read must still be asked for. That breaks no promise: a put needs no records, but it does need to know its parent,
and on a root from before the last sync it is refused at sea anyway, unless its records are aboard ([why](commit-on-older-root-blinds-the-boat.md)).

**Test.** `TestARootOnWhichABoatHasCommittedIsKnownAtSea` in `internal/atlas`, which fails without either half, and `TestAnyRootOnWhichABoatHasCommittedCanBeAParentAtSea`.

**Cost.** One more fsync for the first commit on such a root. The boat keeps that root's log. Folder 3 has the notes `parent/`.

## Attempts to break it
Nothing broke, with real processes.
- A boat committed on both branches of a forked writer, one of them known only to another boat, in port and then at sea, before and after they settled. Every commit settled, and `verify` passed.
- A boat committed on a tagged root that was older than the retention period, and collected. It could still read that root, tag it and commit on it, and `repair` found nothing amiss.
