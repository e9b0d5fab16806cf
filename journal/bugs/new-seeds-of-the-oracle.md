# What new seeds of the oracle found (K135)

Seeds 10200 and 11210 found that [a sync left a conflict out](sync-omits-conflict-of-revived-record.md), and 11069 that [a revert misjudged a fork](revert-misjudges-a-forked-writer.md). The others were smaller.

| Seed | How it showed | Cause and fix | Sequence in `test/oracle` |
|---|---|---|---|
| 11325 | After a fork and a sync, a folder took itself for a restored one, and counted a row as new | An import looked for its writer's note while it had claimed that. It now looks first. A row that is written again unread counts as unchecked | `synced_fork_is_not_taken_for_a_restored_folder` |
| 22717 | A redo revived a record that another member had deleted, with a conflict | It waited only for the last mark, which was that of an undone row. It now waits for the last delete | `redo_waits_for_a_delete_beside_a_later_undone_row` |
| 20005 | The oracle refused a withdraw | The model was wrong: a later edit whose scope lacks the row doesn't prevent one. The outcome is still judged | `withdraw_after_the_revert_of_another_row` |
| 22725 | The oracle refused a row that was written again | The model was first taken to be wrong, but this was [a bug](twice-rescued-import-is-written-again.md) | `TestAnImportThatWasRescuedTwiceIsNotWrittenAgain` |
| 32794 | The oracle said that an import had hid a delete | The check was wrong: the mark was that of the member's own redo of an import that a repair had lost | `import_after_the_redo_of_a_lost_one` |
| 40070 | The oracle said that the revert of a delete had brought too much | The check was wrong: another row had been redone meanwhile, and the revert listed that | `redone_row_shows_once_anothers_delete_is_undone` |

Of about 2,000 new seeds, 16 failed. Seed 40048 found [a lost delete](undoing-a-put-and-its-delete-revives-a-record.md). Six are of [a kind that stays open](undone-rows-are-misjudged.md). After the fixes, seeds 50000 to 50299 all passed.

The oracle's `swap` now admits only those stranded commits whose past the two boats hold.
