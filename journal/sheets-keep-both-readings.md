# A sheet keeps both readings, or is refused

Three reproductions showed `import --update` choosing one of two readings in silence, and exiting 0. Nothing here was timed.

## A sheet with no root
The output of `query` was edited and imported after a colleague's correction. Its stale cell differed from the head, passed for
an edit, and erased the correction.

| Option | Verdict |
|---|---|
| Put a root in every output | It changes the lines of NDJSON for every script, and a typed sheet still has none |
| Refuse a file with no root | A typed table of depths is the commonest update |
| Conflict with every value of another member | Each cell of that table would need resolving |
| **Conflict with another member's corrections only** | Chosen. No sheet is older than its record's first values |

The patch spares those values by its scope, as an export's does with later edits. So the merge rule is as it was.

**A wrong guess:** that a record's state shows its corrections. It does for a patch, a removal and a revert. But a `put`, or a corrected
file that is imported again, removes what it replaces, and looks like a first write. Calling every rewritten row a correction gives
conflicts in the fields that it left alone. So the record is read at the parent of that row's run, and further back while the field is the same.
The run's parent is enough, since a run leaves its writer whole. For first rows the ids are absent there, which takes few leaves.

At sea, or once that root is collected, this can't be read. Conflicts would then make every correction of another's record at sea
need a second command. So the values count as first ones, and the answer counts and names those records.

A record from before there were stamps doesn't show which source is its row. Its earliest was taken for that, until the oracle's seed 178 gave a patch
an earlier clock. Now each is looked up, and out of reach a record with several possible rows keeps both values.

A crowded record first spared all its values. `TestUpdateReplacesOnlyTheValueThatIsShown` failed, as its own shown value stayed too. Its shares are now read.

## Measurements
A table of ages replaced the list that had each fish's length. Now rows match by id, and without one a type's rows replace that type's.

- An event's rows have an `eventID`, which is part of their type. Otherwise a fish's weight would replace its haul's.
- A replacing row doesn't inherit the old one's other columns. That would keep the unit of a length that is now given in another, or the
  vocabulary code of the old value. A row that says nothing new leaves the old one whole.
- An export with its root has shown the whole list, so there a missing row is a removal, as before.
- Rows that a table only adds don't conflict with another member's edit of the list: two members who each add a type would always conflict.
  A list in a cell has no such exemption, as a stale one brings back what was removed.

## An edit that may be damaged
GDAL saved an edited `no` as `0`, which was stored beside the others' `yes` and `no`. Each earlier fix had added a guess at one such case.

The rule in their place: an edit is in doubt if it may be what a loss leaves, and its column shows that loss. `resave/damage.go` says,
for each loss, what its remains look like. Three losses can show in the cell itself, against its old value, and need no other cell.

The guesses at doubled quotes in text, lost letters and percentages are deleted. What has one reading stays: a date's spelling, a decimal
comma, `4.0`, a code page, and a list that only undoubling makes JSON. Deleting all of `read.go` would have refused most edits of dates and numbers
from spreadsheets, whose right value is known. The package has grown by about 100 lines, not shrunk.

`--untouched` must not drop such an edit, and `--edited` alone would also write the column's untouched cells. So a column may be given to both, which was an error.

**What failed.** At first any number in an empty cell was in doubt if its column had lost zeros. That refused 9 of the 24 saved files in
`test/roundtrip`, for a `511` beside `007`. A code as long as the shortest padded one has lost nothing, and with that the same three are refused as before.

## Tests that changed
None is a fault test. In `TestUpdateColumn`, six cases now want a refusal where a guess was written: `doubled_quotes`, `doubled_quotes_of_an_edited_text`,
`letters_lost`, `percentages`, `a_new_percentage` and `rounded_by_a_format`. `TestKnownBugAnEditedCellKeepsWhatAProgramDid` became its case `an_edit_made_a_bit`.

`test/oracle` failed on seeds 13, 15 and 17, as its model let a correction spare only values that are not shown. For a sheet it now also demands that
another member's patch is spared, and that the member's own values and a record's only row are not. Between two rows it allows either, which `TestRootlessSheet` pins.
