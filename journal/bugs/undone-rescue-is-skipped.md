# After the revert of a rescue, the same file was skipped

**Found by** the tests of earlier fixes.

**How it showed.** A file was rescued, reverted and committed again, as one might after taking out its bad lines. That exited 0, and brought nothing back.

**Cause.** A replay skips the edits of which the head has copies, whatever has become of those.

**A fix that was undone.** Commit `0ae0ae47` read up to 4,096 of the skipped edits' records, and exited 2 if it found a standing revert of that rescue. Copying them again would do nothing, as a copy loses what its kin have lost.
But it refused a later file of the same boat too, whose new commits could then not be rescued at all. The reproduction of `revert-of-a-rescue` showed that. A fix must take the new commits, and report the undone ones.

**Fix.** The commit of a file finds such reverts by their dots in its records (`rescue/undone.go`), and reverts them in the records of which it has all the undone edits (`rescue/redo.go`).
The new copies count as coming before that revert. Simply redoing after them left false conflicts, and the next revert then revived a record that they had deleted.
The copies join the head together with the redo, and the rescue's bounds take in both, so one revert undoes all. A sync's way back redoes nothing.

**Cost.** A file with commits that have copies has their records read. One from which a person has taken only some of a record's lines is refused.
A kill between the redo and the bounds leaves the edits in place, without a root for them all. One between two redos leaves the second to the next try.

**What is left.** A result has no room to list records, and the socket's format is fixed. So nothing is said in these cases, as a refusal would strand new commits:

- The file is as printed, and has only some of a record's undone edits, as another folder's may.
- The root before the revert has been collected.

Either is refused once the file has nothing new. Nor is a record listed that the redo leaves alone, as any revert may.
After a second revert, a new commit's edit of a redone field is listed as a conflict, [as with any redo](redo-or-keep-conflicts-with-corrections.md).

**Test.** The oracle, whose model now knows the redo, and `TestRescue_AfterItsRevert`, `TestRescue_AgainLeavesOneCopyThatWasReverted`, `TestKnownBugAnotherFoldersFileLeavesARecordUndone`.
