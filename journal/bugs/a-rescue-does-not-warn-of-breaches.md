# `commit` of a rescued boat's edits doesn't warn that they break the rules

**Found by** the tests of publishing.

**How it showed.** `commit` of a rescue said nothing of a breach in any but its last commit.

**Cause.** Only the returned root's own command was read back.

**Fix.** All the commits that the rescue has added are read.

**Test.** `TestARescueWarnsOfEveryBreach`.
