# An edit of a record that the root has wrong waits for `recompute`

**It is open.** It takes a root that is already wrong, by a fault that [the sums](sums.md) did not catch.

**How it shows.** The sums of every epoch that edits the record disagree, so its `sync` exits 3, and says to run `verify`. The commit is safe ashore, and other commits settle.
After `recompute` it does too.

**Why it is left.** Building on the fault would give wrong answers. The sequencer could recompute unasked, but it can't tell a wrong base from a station that spoils the sums, short of
verifying the whole atlas. So one faulty station could keep the fleet doing that. Nothing was built.

**Test.** `TestKnownBugAnEditOfARecordThatTheRootHasWrongWaitsForRecompute`.
