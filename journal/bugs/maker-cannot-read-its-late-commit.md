# After a long voyage, a boat can't read its own commit's root

**Found by** a test of the fixes to roots.

**How it showed.** After a voyage longer than `--retention`, `query --root` of the boat's new commit says that it was collected. Other peers read it.

**Cause.** By the code, `fromCommits` needs a note that the commit came too late, which its maker lacks. Only `revert` asks the stations.

**Fix.** None has been tried.

**Test.** `TestKnownBugABoatCannotReadItsOwnCommitOnACollectedRoot`.
