# Upgrading to folder 7, and a new user's day

Someone who wrote none of the code upgraded real fleets, ran what the manual of `5e6d719c` shows, and then used the new features.

## What was tried
| Check | What it did | Outcome |
|---|---|---|
| Fleets of 2 to 7 stations and 8 other members, from `5e6d719c` and `d119d5db` | Commits pending at sea, carried, and waiting ashore; conflicts, kept areas, imports, tags, a collected root, a retired station and a revoked boat. Stations were stopped, or killed in mid-call. In the latter runs, each folder's first 14 openings were killed after 8 to 50 ms. One boat called before its upgrade | The same roots and answers, and `verify --all-copies` and `--commits` passed. One find, below |
| 232 commands, requests and example programs against both builds | Compared exit statuses, JSON fields and their types, headers, flags and metrics. The old Go examples were compiled and run | Only `conflicts: null` after `--no-wait` differs, which the changes list |
| 102 rounds on four stations, against a model that shares no code | Random filters, counts, summaries, maps, corrections, reverts, classifications and files of commits; at old roots, with pending edits, and at sea | No wrong record or count |
| About 70 spellings of one table | Imported, given to `--update`, and imported again after an upgrade. Likewise 52 of a classification, which were only imported | None was misread in silence |
| A million records and 1.5 million taxa | `update`, `delete`, their reverts, and a hand-over by file with nine kinds of damage | At most 580 MiB |
| The page, in Chromium | Drafts, two moves, a cancelled import, Undo at sea, the fleet, and a phone | One find, below |

## Found and fixed
| What happened | The rule | Test |
|---|---|---|
| After an upgrade from folder 6, the same archive changed all its 16,846 records, as they gained `higherEventIDs` | A row that only gains that field is unchanged, if its last import's build never wrote it | `TestOldLog/higher_events` |
| A sheet of ids and one column, imported without `--update` by the member who had imported the records, stripped them. If they named a data set it was refused, with the advice of `--corrects`, which strips them too | A file that leaves out two of name, position and date in every row is refused. Both refusals name `--update` | `TestSheetOfFewColumns` |
| `update --species Cod 'n>=2' sex=f` set a field `n>`, and the sex of every cod | A condition is no assignment | `corrections.txtar` |
| `import --update` wrote a lookup's `#N/A` over good values | A formula's error is refused | `corrections.txtar` |
| `--event` of a cruise that an earlier version imported gave 0 in silence | The command line says why that may be. The links between events were never stored, so only another import brings them | `groups.txtar` |
| A revert left a field and didn't list it, as its conflict had the earlier values again, but showed the other (the oracle's seed 91090) | A field is as it was only if it also shows the same value | `TestSequences` |
| **Correct all** took a latitude of 555 without a word | Its preview lists the flaws that the first record would gain | `manager.test.js` |

**Higher events.** Earlier readings of a row counted only if its import had no header, and those of folder 6 have one. To count them always needs nothing stored.
But it would ignore a second import with another `--decimal`, and a table of events that has gained a level. So an import's label says that its build knows higher events,
and without that only this one reading counts.

**Few columns.** A check of each row would refuse a large file for one row whose cells were emptied, so the file is judged whole. The ledger keeps no observation for an id
that is unique in the world. Such a sheet therefore still passes at sea, if its records are not aboard. `revert` undoes it.
It is [refused since](../ambiguous-sheets.md#a-sheet-of-a-few-columns), as is a sheet that lacks any other column.

## Seen and left
- The oracle's seed 91070 fails in about one replay of six. A boat commits with `--root` on another member's older commit, and can't resolve the root that it printed without a link.
  With one it can. When the oracle was patched to take that commit from the head instead, all 40 replays passed, with later syncs, so the edit is saved.
  It has since been fixed, with 92046: see [the cause](the-index-of-ids-tried-afresh.md#a-root-that-did-not-resolve-at-sea).
- Of seeds 91000 to 91199 and 92000 to 92299, two more failed. 92046 did so once, with the same error. 92216 is the known bug of undoing an older build's edit, which there refuses an unchanged file.
- `diff` takes `"a/b"` and `"a\/b"` for different values, as values are kept as they were spelled.
- A last line `END_DATA`, or `Mean` beside numbers, becomes a record. That was [fixed later](last-lines-and-unclassified-taxa.md).
- The first commit after a reboot names the head again, which reads every pending writer's run. With about 350 such writers it takes 92 ms of CPU, where `5e6d719c` took 27. Later commits take 17.
- Two reproductions search all restart markers in `/dev/shm` after each commit. They ran out of time among 400,000 that tests had left there, and pass unchanged with an empty one.
