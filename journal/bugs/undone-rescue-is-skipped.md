# After the revert of a rescue, the same file was skipped

**Found by** the tests of earlier fixes.

**How it showed.** A file was rescued, reverted and committed again, as one might after taking out its bad lines. That exited 0, and brought nothing back.

**Cause.** A replay skips the edits of which the head has copies, whatever has become of those.

**A fix that was undone.** Commit `0ae0ae47` read up to 4,096 of the skipped edits' records, and exited 2 if it found a standing revert of that rescue. Copying them again would do nothing, as a copy loses what its kin have lost.
But it refused a later file of the same boat too, whose new commits could then not be rescued at all. The reproduction of `revert-of-a-rescue` showed that. A fix must take the new commits, and report the undone ones.

**Test.** `TestKnownBugAnUndoneRescueIsSkippedInSilence`.
