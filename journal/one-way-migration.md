# A folder is migrated once, and marked first

**The problem.** Folders 1 to 5 "read as they are", because each reader kept a case for each older shape. Folder 6 changes what imports and repairs remember, so the
old shapes must be rewritten, and that can be cut short.

| Order | After a crash in the middle |
|---|---|
| Rewrite, then mark the identity, as the step from folder 0 does | The earlier build still opens the folder, and finds its import log gone: it would import every row again |
| Mark the identity, with a key that says "migrating from N" | Right, but a store that comes back from a backup, under a marked identity, is never migrated |
| **Mark the identity, rewrite, then note in the store that it is done** | The earlier build refuses the folder. This one finds no note, and runs the steps again |

So no step is told which version it starts from. Each looks for what it rewrites, and does nothing if that isn't there. A new store goes through them too, at the cost of a few lookups and one key.
Only the step from folder 0 still comes before the mark: it must be able to refuse a folder that is older still, and leave it to its own build.

**A full disk must open** ([why](bugs/an-older-folder-on-a-full-disk.md)), and a migration writes. The store buffers changes and keeps them in order, so the steps' changes are applied, and a sync that finds no room is let go.
They are then in force for that process, and durable before anything that builds on them.

**Tests.** `folder-5-imports.zip` was written by `5e6d719c`: imports, reverts and reverts of those, settled and pending, a table with made ids, a lost commit, and patches that its repair set aside. That build also synced a copy,
and what it then showed is the oracle. `TestMigrationThatIsCutShortIsDoneAgain` kills the disk at each change that the first opening makes. `TestMigrationNeedsNoFreeBlock` refuses every write.

**Left where it was.** The journal's old entries are read in `atlas/journal.go`, in a dozen lines: the journal is replayed before any step can run, and rewriting it would take a second way to replace it atomically.
Commits and roots are signed or hashed, so their old forms are read for ever.
