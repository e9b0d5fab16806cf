# Other peers called the root of a commit on a collected root collected

**Found by** the documents (K106).

**How it showed.** A boat patched a record with `--root` on a collected root. Seconds later, another peer's query of the printed root exited 1.

**Cause.** Only its maker could tell it from an old commit's root, which [must be called collected](patch-on-a-collected-root-revives-a-record.md#still-open).

**Fix.** A station notes a run that reaches it after it has collected that run's base. It says so when it is asked for the root, as the maker does, and the asker then reads the root from its commits. So does a `revert` that has found the base collected.

**Still open.** That read is limited to 250,000 edits, as in a large atlas it would fetch all commits. `tag` needs the base's trees.

**Test.** `TestCommitOnACollectedRoot_IsReadElsewhere`, `TestCommitOnACollectedRoot_IsReverted`, `TestKnownBugACommitOnACollectedRootCannotBeReverted`.

## Without the limit
That was built and run. A boat then reverted a late patch of one record, after fetching 1.5 MB in an atlas of 30,000 records, and 14.8 MB in one of 300,000.
That is 50 bytes for every edit ever made, or 150 GB at the full size, onto the disk of whoever asks. So the limit stays.

A revert needs only its own records, whose commits the index of ids could find. But it reads them through snapshots of whole roots, and also reads the other records of their hauls.
A snapshot of only some commits would answer those reads wrongly, and not fail. That was not built.
