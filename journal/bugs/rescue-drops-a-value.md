# A rescue dropped concurrent values

Covers `rescue-drops-a-value`, `rescue-after-swap-drops-an-edit`, `rescue-drops-a-concurrent-edit`.

**How it showed.** After `pending --edits` and `commit --root`, one side of a conflict aboard was gone, or another member's value that the edit had never seen. Imported rows replaced others' records.

**Cause.** All pending edits became one commit on one root, in which later lines replace earlier ones.

**Fix.** Where a record's edits are not one plain series on the base, `pending` lists what is left of each, with its side, its root and, for an import, the writers that it replaces.
`commit` makes a commit for each side and root, in one save. Other lines are as they were.

**Test.** `TestARescueKeepsConflicts`, `TestARescueKeepsTheConflictsOfARecordWithVeryManyEdits`, and `TestNoCommandMakesAValueVanish`.

**Cost.** Lines of edits have a new optional key, `rescue`, which older builds refuse. Each side is a new writer. A rescue of several sides returns a root that `revert` refuses; its commits are in the log.
A record with over 16 MiB of pending edits is rescued as a put of what it shows, and its conflicts aboard.

## Attempts to break it
**Broken, and fixed.** If the boat's root had been collected, `commit --root` refused, and the only way left was on the head, which replaced all that others had written since.
A commit needs only its parent's log, and logs are never collected. So `commit` now takes a collected settled root, as a sync always did (`TestARescueOnCollectedRootsKeepsConflicts`).
**Cost:** a patch or delete on such a root is [checked by the head and that root's commits](patch-on-a-collected-root-revives-a-record.md). Other peers can't read the root that it returns, and can read the head.

Forked writers were only read, not run: a head has one line of each writer's pending commits, and those on another base are listed with their root.

**Broken, and fixed.** If `repair` had given up the commit that put a record, and a later one deleted it, the whole rescue was refused, as the base has no such record. That delete is now listed with a side
(`TestARescueTakesTheDeleteOfARecordThatALostCommitHadPut`).
A boat that lacked that part of its base still listed a plain delete, in the belief that a later put made up for it, which `commit` doesn't accept. It now lists lines with a side, which do for any record (`TestARescueTakesSuchADeleteFromABoatThatLacksItsBase`).

## Patches that a repair has set aside
**How it showed.** If the lost put was followed by a patch, a repair at sea sets that record's edits aside, and `pending --edits` listed them as plain lines. `commit` then exited 2, as the base has no such record.
If the boat had since got a newer base that has one, it exited 0, and the patch replaced values that it had never seen.

**Fix.** Those edits are listed with a side, and with their root if the base has moved. Edits in a row are folded into one line, and concurrent ones get a side each.
The record then has just the patched fields, as it has after the boat's own sync: the others were in the lost commit.

**Test.** `TestARescueTakesAPatchThatARepairHasSetAside`, which was the test of the known bug and has one more case, and `TestARescueOfPatchesThatAreSetAsideReplacesOnlyWhatTheyHadSeen`.

**Cost.** None beyond that of any side.

### Attempts to break it
In 30 orders of a patch, put, delete, import, repair, swap and newer base, the rescue was compared with settling the boat's commits. A record with an import from before the repair was never set aside, as it can be read without its base, and its rescue gave the same values.

**Broken, and fixed.** Any later edit of the member's was taken to have replaced the patches that were set aside, so the rescue left them out. That is true of a put or delete, but not of an import, or of a patch of another field on a newer base.
They are now listed too (`TestARescueKeepsAPatchThatIsSetAsideUnlessItsRecordWasReplaced`). [More followed](set-aside-patches-in-a-rescue.md).

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
