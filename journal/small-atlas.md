# Features are packages over a small atlas

**The problem.** `atlas.DB` had 332 methods in 14,679 lines, and most of its files referred to each other in one circle. Each feature reached into the head, the journal and the locks, so a fix to one broke another.

**The core.** The packages over `atlas` get four things: a `Snapshot` to read many records at a version, `ReadRun` and `ReadCommit` to read commits, `Write` for one command, and `Update` for any other atomic change.
`atlas` calls them back only through a few functions in its `Config`.

| Question | Chosen, and why |
|---|---|
| Export the lock, or a transaction | A transaction. Whoever holds the lock may read only the store, and must let go to fetch. `Update` does that, so no caller can hold up a put with a link |
| Encode blocks under the lock, as large commits did | Before it, as a draft. An import's ledger needs the lock, and is still built while the blocks are encoded |
| The search for a record's last edits, which a commit on a collected root needs | It is in `blame`, and handed to `atlas` as `Config.AbsentFrom`. It shares most of its code with `history` |
| Retention | `gc.Expire` decides which roots go. What a read does about a collected root stays in `atlas`, as every read needs it |
| Verifying, prefetching, swaps, diffs | They stay. Each reads the inside of a view or of the ancestry, and `atlas` itself verifies a root before it trusts it |

**A wrong guess.** `Write` first took it that a command on the head has its records aboard, as it has just read them. But a collection can come between the read and the lock, and the boat then can't read its head at sea.
A plain commit avoids that by reading again under the lock. `Write` does too (`TestWriteHoldsWhatItsEditsDependOn`).

**Tests.** Those of `atlas` import, repair and collect, so they had to become an external package. `atlastest` is the one harness of all these packages, and `export_test.go` lists what tests see of the inside.
None was dropped for that. `Port` loads its station by a commit of puts, in place of an import.

**Result.** `DB` has about 280 methods in about 9,000 lines. That is short of the 7,000 lines that were the aim.
A commit of 1.5 million puts took 1.3 to 2.0 s and 582 to 586 MB, against 1.3 to 2.0 s and 572 MB before, in three alternating runs each on a busy machine.
