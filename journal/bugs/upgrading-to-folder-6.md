# Upgrading to folder 6, and programs written for `5e6d719c`

The merge rule, import, revert, repair and the folder's version changed together. Two guarantees were then checked from outside, with real builds
of every folder version: 0 `f704318`, 1 `d609c87`, 2 `3d70ca8`, 3 `56b416f`, 4 `dd814fc` and 5 `5e6d719c`.

## How
Each history was played twice by the same old build. One copy was then upgraded to this build and the other to `5e6d719c`, and both were given the same commands.
That second copy is the oracle. It tells a regression from something that an old folder has never known, which fixed expectations could not.

| Check | What it did |
|---|---|
| Random fleets | One or three stations and two boats, and 40 steps: imports with given, made and like ids, corrections, `--replace`, patches, puts, deletes, reverts, tags, voyages, swaps, `sync --no-wait` and `kill -9`. The boats' first commands after the upgrade were killed after 10 to 50 ms |
| 33 written histories | Boat first, one station first, a swap in mid-voyage, an old backup restored before and after, damaged commits, a lost base, `--back-to`, collected roots, crowded records, shared tags, seven stations with some down |
| The same file again | About 80 files and sets of options for each of versions 1 to 5, with every local spelling that this build reads otherwise |
| The old documents | 255 commands and HTTP requests against both builds, comparing exit statuses, fields and values; the help texts, the metrics' names, and `apidiff` |

## What held
Old roots gave the same records byte for byte, and the same conflicts. `merge` and `verify --commits` gave their hashes again. No pending commit, tag or kept area was lost.
A boat with a million pending rows migrated in less than a second, and the same file then changed none of them. No flag, JSON field or metric is gone.

## What broke, and the fixes
| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `verify --root R` said `ok` for 0 records, where R came from an only station's import. `--since R` was refused | That root is the commit's, so only its base was checked. Reads and `tag --share` took the settled root for it, and `verify` did not | `ResolveSettled` does so for every use that needs a settled root | `TestImportOnTheOnlyStationPrintsARootThatStandsForTheSettledOne` |
| A backup of folder version 1 to 3 called a row unchanged, although another had been imported since | Those writers have no mark, so the ledger can't find their later commits | Such a row is looked up, and a record that is wholly an old import of this member overrules the log | `TestOldLogInPort/unmarked_import_since_the_backup` |
| The same file was refused, if an older build had dropped a copy from it at sea | The copy's entry names no table | The old log's own flag says that its table dropped it | `TestOldLogInPort/copy_that_was_dropped_at_sea` |
| `revert --anyway` refused the root of an only station's `import --replace`, from folder versions 1 to 3 | It has only puts, and no mark | Any old commit that writes a whole record may be an import | `TestRevertTakesADoubtfulRootOnlyAnyway/old_settled_replace` |
| Go programs did not compile | `DB` had two more methods, `Options` a function, and `ShortPrefix` and `FileName.Chosen` were gone | `FullDB` takes new methods. The rest is as it was | `TestAPI` |
| A file with another `--title` was refused, and a copy that was dropped at sea stayed | See [the ledger](../import-ledger.md) | A typed title names no data set, and a pending copy is withdrawn | `TestSpareCopies`, and the tests of data sets |

For the backup, searching all writers once, as `5e6d719c` did, was the other option. It also finds rows that have been edited since, but asks about every writer of the atlas, and needs a stored note that it is done.
The lookup stores nothing. Its cost is that those rows' records are fetched at each import, until they are corrected, and at sea that such an import waits 3 s for a station.
The first form of that fix deleted a surplus copy that the lost import had made into another row (`TestOldLogInPort/copy_that_was_corrected_since_the_backup`).

A wrong guess: the imports of folder 0 were taken for import edits. They are puts, so no build can tell them from a person's edit.

## Closed later
The bug below [has been fixed](../old-imports-and-puts.md), and its warning is gone. `TestOldCorrectionConflictsWithARemoval` plays all three histories. This is the account from before that.

**A row that an older build corrected at sea can bring back a field.** That build left the check to its next sync, which a boat can't make once the stations are upgraded.
The commits have no stamps, so the merge rule can't tell either, and the check itself was a search of old roots that this build doesn't have.
The migration sees that such rows exist, and `status` and `sync` then warn of it.

This is a bug and no limit: the commits hold all that a fix needs. To see how much is missing, a station and a boat of `5e6d719c` played three histories as real processes.
The boat imports `n` and `x`, the station puts the record without `x`, and the boat corrects `n` at sea. `x` shows in every outcome.

| The put | `5e6d719c` syncs | Both are upgraded first |
|---|---|---|
| Was synced before the correction | Conflict in `x` | No conflict, and the warning |
| The same, with no field but the id | Conflicts in `n` and `x` | No conflict, and the warning |
| Came during the voyage | **No conflict and no warning** | No conflict, and the warning |

A wrong guess was that the old check would close the test. That check reads the import's parent, so it misses the third history, which was the only one that the test played. It plays the first too.

The mending itself works. In all three upgraded fleets, `commit --root` of a patch that unsets `x`, on the import's parent, gave the conflict, and rewrote no commit.
What is hard is to find the records. These ways were weighed, and none was built:

| Way | Why not |
|---|---|
| A merge rule for old imports | It changes the hashes of old roots |
| The old check, at the first sync | It is 342 lines, on top of a backward search and a writer of many parents. It misses the third history |
| Ask the commits of the record's other sources whether they are puts | It finds the first and third. An import leaves no trace of a put with no field, nor does a put whose fields were all patched |
| Contest each field that only the import has, wherever there is another source | An old record doesn't tell a put from a patch, so one patch would put all the other fields in conflict |
| `blame.History` of each noted row | It costs a trail for each row, and once old roots are collected a search of all commits for each, which a large atlas refuses |

A whole fix takes the third way, and also reads the parents of the noted imports in batches, with one search of commits for those that are collected. The frozen log still has the flag of each such row.
It then commits the unsets on each import's parent, dated before the import so that the file's value shows, and has the same sync settle them. `atlas.Command` has no such date.
That is a sync that writes edits by itself, where a wrong guess puts good values in conflict for the whole fleet, so it needs fault tests of its own.
Until then the warning is the default. It loses nothing, as `history` has the put.

## Lesser costs
These cost a conflict or a refusal where `5e6d719c` had none, and lose nothing:
- A corrected row conflicts with what its member's own older revert wrote: that of a patch, in any version, or of an import of folder version 1.
- After a backup of folder version 2 or 3, a row that only the lost imports had, and that another member has edited, is refused as that member's.
