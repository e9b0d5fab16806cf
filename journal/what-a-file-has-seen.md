# A file replaces only what it has seen

## The problem
A sheet with no root [replaced "first values", and its own member's](sheets-keep-both-readings.md). That lost a
correction in four ways: one's own patch, a revert with a new import, a delete with a new put, and a removed measurement.

## The rule
A cell can be stale only if its record has had another value. So the sheet replaces a value that never changed, and
conflicts with any other. `internal/db/bulk/rootless.go` walks back from each write to the record before it, through
deletions and undone rows. A list of measurements is judged by the ids and types whose rows the sheet changes.

| Option | Verdict |
|---|---|
| Conflict only if the cell has one of the earlier values | A cell that was typed over an old value has not seen the correction either |
| Refuse the sheet | One corrected record would stop a table of thousands |
| Remember a typed sheet by its name, as an export is | `query > sheet.csv` has one name for sheets of any age |
| Replace another member's patch if it is the field's first value | Two people who fill in one empty cell would no longer conflict. So it is still spared |
| **Conflict with all that has changed; `--root` says what the sheet has seen** | Chosen |

**A wrong guess:** that the parent of a run is enough, as a run leaves its writer whole. Its own member has seen the
states in between, so the run's earlier edits of the record are read too.

**Another:** that the past of the values which a record holds is the record's past. Random histories
(`TestUpdate_WithNoRootUndoesNothingInRandomHistories`) failed in 4 of 1,200, where an import had been taken back and had
uncovered the values under it. So the walk also starts from each revert. In one of 3,000, two reverts left nothing to be
in conflict with, and there the sheet is refused.

The page gives a dry run's root back as the parent, which would now say that the sheet has seen the head. So a dry run
that would make conflicts names no root.

## Costs
- To correct one cell twice by typed sheets takes `--root`, or leaves a conflict.
- At sea, or once its parent is collected, one's own put can't be told from a correction, and is kept as a conflict.
- The past is now read for one's own values too. That was not timed.
