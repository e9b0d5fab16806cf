# After the revert of a rescue, the same file was skipped

**Found by** the tests of earlier fixes.

**How it showed.** A file was rescued, reverted and committed again, as one might after taking out its bad lines. That exited 0, and brought nothing back.

**Cause.** A replay skips the edits of which the head has copies, whatever has become of those.

**A fix that was undone.** Commit `0ae0ae47` read up to 4,096 of the skipped edits' records, and exited 2 if it found a standing revert of that rescue. Copying them again would do nothing, as a copy loses what its kin have lost.
But it refused a later file of the same boat too, whose new commits could then not be rescued at all. The reproduction of `revert-of-a-rescue` showed that. A fix must take the new commits, and report the undone ones.

**A second fix that was undone.** Commit `5da20ab9` had the file revert that revert. That was worse than the bug: it [was not all or nothing](redone-rescue-is-cut-by-a-kill.md),
[brought back a revoked boat's edits](carriers-file-brings-back-reverted-edits.md), [revived a deleted record](second-redo-revives-a-deleted-record.md) and [dropped others in silence](redone-rescue-drops-records-in-silence.md).

**Fix.** The commit of a file that has nothing new finds such reverts by their dots in its records (`rescue/undone.go`). If they have undone all its commits, it is refused, and names them.

**Cost.** A file of which all commits have copies has their records read.

**What is left.** These files are taken, and the undone commits count as skipped. The command says that any which were reverted stay undone, but not which: a result has no room for that, and the socket's format is fixed.

- One with new commits, which a refusal would strand.
- One of which some commits stand, as it may be a retry of such a file.
- One whose revert is out of reach, or [has been written over](undone-edit-hides-the-reverted-rescue.md).

If the revert is undone before a later file comes, that file's edits of the same records are in conflict, [as with any redo](redo-or-keep-conflicts-with-corrections.md).

**Since then** the reverts are [found by their headers, and named](../reverts-of-a-rescue.md#naming-the-reverts).

**Test.** `TestRescue_AfterItsRevert`, `TestRescue_AgainLeavesOneCopyThatWasReverted`, `TestRescue_NamesTheRevertsThatKeepItsCommitsUndone`.
