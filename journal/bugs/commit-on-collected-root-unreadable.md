# Other peers called the root of a commit on a collected root collected

**Found by** the documents (K106).

**How it showed.** A boat patched a record with `--root` on a collected root. Seconds later, another peer's query of the printed root exited 1.

**Cause.** Only its maker could tell it from an old commit's root, which [must be called collected](patch-on-a-collected-root-revives-a-record.md#still-open).

**Fix.** A station notes a run that reaches it after it has collected that run's base. It says so when it is asked for the root, as the maker does, and the asker then reads the root from its commits. So does a `revert` that has found the base collected.

**Still open.** That read is limited to 250,000 edits, as in a large atlas it would fetch all commits. `tag` needs the base's trees. A peer that has the commit from a swap doesn't ask.

**Test.** `TestCommitOnACollectedRoot_IsReadElsewhere`, `TestCommitOnACollectedRoot_IsReverted`, `TestKnownBugACommitOnACollectedRootCannotBeReverted`.
