# After the revert of a rescue, the same file was skipped

**Found by** the tests of earlier fixes.

**How it showed.** A file was rescued, reverted and committed again, as one might after taking out its bad lines. That exited 0, and brought nothing back.

**Cause.** A replay skips the edits of which the head has copies, whatever has become of those.

**Fix.** It reads up to 4,096 of the skipped edits' records. If a commit that has left its dot there is a standing revert of that rescue, it exits 2, and names the revert to revert. Copying them again would do nothing, as a copy loses what its kin have lost.

**Cost.** A repeated rescue fetches those records, and their commits' headers. The revert of one commit among several is an ordinary correction, and is not looked for.

**Test.** `TestRescue_ThatWasUndoneIsNotSkippedInSilence`.
