# Rows that hide: an edit names its row

## The problem
A revert leaves a new row stored but undone, so that a colleague's concurrent patch finds a whole record. With several undone rows under one id,
the rule had to guess which of them the patch had meant, by a rank. Five bugs stayed open, and each took five edits or more:

| Bug | Cause |
|---|---|
| [An edit of an undone cod revived a later sole](bugs/second-undo-leaves-a-silent-stump.md) | The sole's put had removed the cod, and the patch said nothing of its row |
| [An import and its undo at sea ended a conflict](bugs/undone-rows-are-misjudged.md) | The import removed the mark of an earlier undo, for good |
| [A query at sea changed with the sync](rows-at-sea.md#what-is-left) | A deleted row's patch counted with another row |
| [A redone row conflicted with its corrections](bugs/redo-or-keep-conflicts-with-corrections.md) | It is written again, where they have not seen it |
| [An undone put contested a redone row](bugs/undone-put-contests-a-redone-row.md) | The undo's mark is written again, where the redo has not seen it |

Those accounts record five patches of the ranks that failed. Three limits held: old commits keep their roots, a put reads nothing, and what an
edit does to a value depends on that edit and that value alone, which is why roots converge.

## The rule
[The format](../docs/format.md#names-of-rows) has it in full.

1. **A patch names the rows that its author was shown,** by 24 bits of each origin's hash. An undone row counts only if a live mark names it.
2. **A new import removes no mark,** and the ranks pass its row over. So an import and its undo leave any record as it was, old ones too.
3. **A revert loses no row.** It leaves the idle rows alone, and writes again, undone, those that its target had removed. A row that comes back answers for the one whose place it takes.
4. **An undone row that is written again yields** to the edits that name it. If it is redone, it also answers the undos that it ends.

A put and a corrected import still *remove* what they replace. It is their undo that makes them as good as hiding. See the options below.

## The model came first
`test/rowmodel` has the rule and the commands in under 600 lines, on bit sets. Its commands are put, import, corrected import, a patch of either of two fields, delete,
keep and undo, and a patch, a delete and an undo at sea. An undo is tried on each commit whose change still stands whole, which includes undos.

Three things make every history of seven edits feasible. Three writers can make a history if and only if no four commits are all concurrent, so writers need no names.
Of the orders of one history only the ascending ones are taken, and the first patch is always of the first field. And each set of commits is merged once, for all histories that have it.

| Edits | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Histories | 2 | 16 | 184 | 3,104 | 70,936 | 2,080,848 | 74,375,996 |

None breaks a promise. Seven takes about three minutes of CPU, and `make test` goes to five. The promises read no source: no stump, no value or undo lost, no row
that no edit was shown, each patch with its row, no corrected value back, and no trace of a row that came and went.

`TestEveryHistoryIsAsInTheModel` makes the same histories with the real edits, reverts and merge rule. All 2,155,090 of up to six edits show the same values, displacements and conflict.
That took five minutes on four cores. Seven would take 35 times as long, and was not run.

Each part of the rule is needed. These are the histories of up to six edits that break a promise without it:

| Without | Histories | Mostly |
|---|---|---|
| Names: every undone row counts | 7,210 | An unseen row |
| Yielding | 4,247 | A corrected value is back |
| Writing removed rows again | 256 | A stump |
| Leaving idle rows alone | 191 | A trace |
| The import leaving marks, and a revived row being a conflict by itself | 121 | A trace |
| Answering for a row that is gone | 84 | A stump |
| A mark naming its first writer | 79 | A trace |

Old commits keep their meaning. Besides the golden roots, the package `record` of `d3ab02e9` was run once beside this one, on 60,000 of its own random histories.
All 510,000 states had the same bytes, and 102,476 of them had an undone source. `TestARowThatIsTakenBackLeavesAnyRecordAsItWas` lays a new row over such random states,
of old and new commits, and takes it back. That is what a query at sea counts on.

## Options that were rejected
These were reasoned out, and not built.

| For | Option | Why not |
|---|---|---|
| A put | It hides all, and removes nothing | Every put over a record would keep that record for good |
| | It spares the rows that are undone | It would remove a row before a concurrent undo, and spare it after: roots diverge |
| | It spares the rows whose undo it has seen | That converges. But each source needs its undos' dots, renumbered at a fork, a crowd must apply edits in order, and a row that was undone once is stored for ever |
| The name | The whole origin | 26 characters for 6 |
| | None in the edit: the row notes who patched it | No upload, but 6 to 14 stored bytes for each writer, and the note goes with the row when a concurrent put is undone |
| | None in the edit: the merge looks it up | The row may be gone by then in one order and not in another |
| | Only where the author sees an undone row | The doubt comes later, so it is a sixth patch of the ranks |
| The ranks | Delete them | Roots of old commits have their outcome in their bytes. They now apply only to a live mark that names no row of the record |

## Wrong guesses
The first draft of the model broke a promise in five edits, and took about a dozen corrections. The instructive ones:

- **That to write a mark again is as good as leaving it.** A concurrent commit that had removed it has not seen the new one. Hence scopes that leave idle rows alone.
- **That keeping a row should write all its values again.** That conflicts with corrections of its patches. Writing only the undone ones left a stump, until an undone patch went with its row even when that stands.
- **That a row which is gone always has an heir.** Seven edits show one without, so it is then stored undone. Doing that over an old record with no fields let the ranks pick it, which the oracle caught.

And in the real code, found by the random tests:

- **That a source's names can outlive its stamp.** What was left of a row then passed for an edit of the rows that it had answered for.
- **That any live mark of an idle row may be spared.** After a redo was undone, such a mark was all that kept the record alive.
- **That an import which leaves every source in place has removed nothing.** A copy's source stays when it is empty, so its stamp must be compared too (seed 2213 of the oracle).
- **That appending to a list of names is harmless.** It wrote into the source, and a station refused the revert as malformed (seed 1240 of the oracle). The stories of `revert` now validate each edit.

## What it costs
Puts are unchanged. A commit with an import has one more bit. A state is no longer than it was, for a put or an import and any patches of it (`TestNamesTakeNoRoomInAPlainRecord`):
the usual name is that of the first source, and the mark byte had free values. A reverted put or corrected import stores 4 bytes more, and so does each patch that it brings back.

A patch's upload grows by what it takes to say which commit wrote its record. These are the bytes of `sync --to-file`, for 40,000 short records and patches of one number:

| The records came in | 8,000 patches, before | After | 16,000 puts and 4,000 patches, before | After |
|---|---|---|---|---|
| 1 commit | 26,474 | 26,486 | 139,054 | 139,068 |
| 20 commits | 26,474 | 30,939 | 139,054 | 141,330 |
| 400 commits | 26,484 | 36,745 | 139,064 | 144,995 |

That is 0 to 1.3 bytes a patch. The worst case, a commit for each record, is 4.5 (a block of 59,588 bytes for 23,970). An edit of [the port call](sources.md#what-it-costs) takes about 44.
The station's packs grew by 1.93 to 2.48 MB for the patches, against 1.94 to 2.44 before. Two runs of one build differed by as much, so that shows no more than the test of the states does.

The machine was too busy for timing, so these are instructions of `Apply` and `Merge`, counted by callgrind:

| | Put | Put over a record | Patch | Merge |
|---|---|---|---|---|
| Before | 1,155 | 2,661 | 20,121 | 26,533 |
| After | 1,204 | 2,797 | 22,079 | 27,740 |

A patch's `Apply` is about a fourteenth of settling it, so that is under 1%. It allocates no more, unless it sets a field that is no Darwin Core term. No port call was timed.

To undo an import that has replaced an undone one uploads the earlier rows again.

## What is left
- **Rows of earlier builds keep their meaning.** One that is taken back at sea can still change a record under it that has only its id, or is an edit of an undone row (`TestKnownBugARowOfAnEarlierBuildLeavesATrace`).
  A query could exit 3 for each such row. But then any upgrade at sea with an undone import would stop all queries until port. So the `revert` counts and names those rows.
- A row of over 1 MiB is imported with patches, which name no row, as it has no origin yet. If it is deleted at sea, queries exit 3 until its record is aboard. A patch on a collected root names none either.
- A put and its undo leave three traces, which the model's `rewritten` lists. None changes a value that is shown. The undo of a row may cease to contest a concurrent put over it. It may be back although
  a concurrent commit had replaced it. And a corrected value may cease to be in conflict with its correction.
- A list has 8 names. A patch of more rows names the last, and a row that would answer for more leaves those to the ranks.
- Two origins of one record share a name once in 17 million pairs. If both are undone, an edit of one then shows both.

## Random histories of whole peers
| Check | New seeds | Failed by this change, and were fixed | Fail without it too |
|---|---|---|---|
| `test/oracle` | 1,200 | 1079, 1219 (the model), 1240, 2213, 3328 | 2076, 2078, 2297, 3176 and 3294, of sheets. 2004 and 2352, of imports. 2367, of forks, on some runs |
| `test/editcheck` | 2,100 | None | 2280 and 2337. In each a revert found nothing to do, and the judge took it to have acted |

The last column was not traced further. The runs were spread over the work, so only the last 500 seeds of each saw nearly the final code.

## A preview counted undone rows
A deleted record's undone row is not idle, as its fields are kept for an edit that revives it. The importer took it for a record: it said "changed" for new rows, and refused another member's file.
`State.SharesBesideRow` now says what would count beside a new row (`TestImport_CountsTheRowsOfAnUndoneImportAsNew`).

## Tests that were changed
No test's limits, seeds or workload were loosened.

| Change | Tests |
|---|---|
| A known bug's test is now an ordinary one, or a listed history | The five above |
| The false conflict that they expected is gone | `TestUndo/two_creations_beside_an_edit_of_the_first`, `TestUndo/redone_creation_beside_an_edit_keeps_the_whole_record` |
| They draw names, the new flag and unnamed shares too, beside all that they drew | The random tests of `record`, `settle`, `atlas` and `revert`. Their streams of numbers differ, which showed two older faults. The model's `waits` was narrower than the format. And made-up roots with different rivals merged differently by order |
| They pass on a commit's new flag | `TestRandomHistories` of `atlas`, `TestRepair_CostsOnlyTheLostRun` |
| Stricter | The oracle checks each patch's names, demands a withdrawal's conflicts too, and lets no undone row refuse a file. `test/editcheck` lets no row that came and went excuse a stump |

## Tried from outside
A second author tried to break the rule on the real programs, before its bytes were frozen. **Nothing was found that needed other bytes.**

**Undone rows piled up.** Each undo writes again all the undone rows that its target had removed, and nothing ever dropped one. The fifth put and undo of a 900 kB record
crowded it. Its redo was then left alone, and the sixth revert left the record in place. `d3ab02e9` did all eight rounds. Now the oldest rows go once there is no room for
another (`TestUndoneRowsCrowdNoRecord`). An edit of a row that went is shown without it, but always in a conflict.
No rule that bounds a record can do better. The merge sees only the record and the edit, which has the row's name and not its values. Any undone row may be the one that a boat
at sea has edited, so the record would have to hold them all. Crowded records have no bound, but a revert leaves those alone, which was the worse fault.

The same cause makes the undos of a file that is imported again and again grow. These are the bytes of `sync --to-file` for the undo of 5,000 rows, with one column corrected each time:

| Round | 1 | 2 | 3 | 5 | 10 |
|---|---|---|---|---|---|
| Before | 2,866 | 2,879 | 2,890 | 2,911 | 2,948 |
| After | 2,939 | 40,460 | 157,098 | 323,280 | 527,032 |

A bound on the number of rows would cap that. It was rejected, as it would bring the wrong row back for small records too. Either is a matter of `revert` alone, and changes no root.

**`ReadShare` took bytes that nothing writes,** such as an undone share with no values. Fuzzing found that in two seconds. It now compares them with what it would write.

**The new bytes were in no golden root,** and the new flag in no golden commit. They are now (`TestGoldenRootsWithNames`, and `hiding` in `TestHeaderIsHashedAndSigned`, whose hash
was computed from the format's text). Names were not computed apart from the product, and no second implementation was written.

| What held | How much |
|---|---|
| Three boats, with puts, imports, patches, deletes, keeps, undos and redos of one id. Each row has a tag, and each patch writes the tag that it saw. No stump, lost value or wrong row; one root; `verify --commits`; index against scan | 660 histories, half with rescues. 120 more mostly at sea, with caches emptied. The same check finds a wrong row in `d3ab02e9`, but only in 1 of 60 |
| The same, begun by `d3ab02e9` and upgraded with commits pending. The upgrade changes no head, record or conflict | 90 histories |
| Every kind of write on three ids, with swaps, files, rescues and restored folders: at sea against in port, pending against settled, merges in any order, `recompute` | 19 runs of 50 to 70 steps: 5 with forks, 5 upgraded midway, 1 with 900 kB values |
| A crowded record against a small twin | 8 episodes |
| An edit of the first of two or three undone rows, by `update`, a sheet, `--root`, a file of commits, a rescue and a copied folder. Most were then kept | 12 cases, of puts and imports. `d3ab02e9` shows the wrong row in all |
| Fuzzing of scopes (`FuzzScope`, new), restores, states, shares, headers and runs | A minute each, on a busy machine: 26,000 to 460,000 inputs |

Five histories of the first kind were flagged and read. Three undid one commit twice, and one took back a corrected import under its own later patch. In the fifth a rescued copy of a
corrected import contests the original's undo, as in `d3ab02e9`. Six of the 19 runs ended on a wrong check, that `recompute` keeps the head: it is itself a commit.
The others compare the records instead.

The recorder of calls under faults has the earlier rules. Two runs of its mixed workload disagreed with the product on six records. Five had been changed by a sheet that
names no root, which is now a conflict. The sixth was three puts, of which the last two were undone. The product brings back the whole first record, as `d3ab02e9` does, and the recorder's model
left out a field, against its own check of that promise. The second run had no sheets. Nor had a third, with flipped bits and repairs, which passed but for two late exits of a known kind.
