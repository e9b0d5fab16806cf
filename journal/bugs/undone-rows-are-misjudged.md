# An undone row is misjudged beside an old record, or another undone row

**Open.** Found by the oracle of edits: seeds 1079, 1124, 10035, 10959, 22524, 22644, 22891 and 32987. About one new seed in 300 shows it. No value is lost.

| How it shows | Cause |
|---|---|
| A row that is taken back at sea shows again, with a `_deleted` conflict, over a record from before protocol 7 that has only its id | That record is just a live mark. So is a choice to keep the row, and the two states have the same bytes but for their dots |
| Importing and undoing a row at sea ends an earlier `_deleted` conflict of its record | The import removes the withdrawn mark for good, and a revert at sea can't read it to write it again |

A third, in which an undone value came back with a deleted record, [is fixed](undone-delete-wakes-an-undone-row.md).

**Why it is open.** Under this merge rule, no revert at sea can get either right.

- **The bare mark.** After the import, the old record is a live mark with no hider. So is a colleague's patch of no field, which keeps the row. What a record shows doesn't depend on which of the two the revert had seen.
  Only the edit itself can tell, and all that it can do to a bare mark is remove it. The boat doesn't know that mark's origin, so it would have to remove every mark under its row, which deletes a colleague's record.
- **The withdrawn mark.** Every import or put removes it, so the revert would have to write it again. The ledger could give its origin, but only the record tells whether it still stood.
  That was tried on states: a restore of the mark after the withdraw brings the open conflict back, and equally one that a colleague had resolved by keeping the row. Both look the same aboard.

Existing commits must keep their roots, which rules out reading these states in another way. New commits could differ:

| Option | Why not |
|---|---|
| The revert removes the row, as before exact commits | A colleague's edit of the row would be left by itself, which is far likelier |
| Such a revert waits for port | A boat can't know what lies under its row, so no import could be undone at sea |
| A new kind of import leaves its hider on a bare mark, and hides a withdrawn one in place of removing it | It should mend both. It is a third generation of the merge rule, for crowded records and copies too, for outcomes that lose nothing |

**Test.** The sequences that start `row_undone_at_sea`

**Since then** it has been fixed, by a change of format: [an edit names its row](../rows-that-hide.md).
