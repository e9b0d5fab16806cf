# Corrections in bulk

## The problem
A new user tried to correct one column from a sheet. The import was refused, with advice to give `--replace`, which then
stripped the records to two fields. To rename a species took a script that piped `query` into `commit`.

## One ordinary commit
`update`, `delete` and `import --update` read one root, work out patches and deletes, and commit them on that root. They
add no kind of commit and no stored key, so revert, rescue and repair needed no change.

| Option | Why not |
|---|---|
| Commits in parts, as an import's | Each part is a commit of its own. One commit is whole on every peer, and a million edits fit in it |
| Piping NDJSON into `commit` | It would print and parse every edit again. `atlas.LinesOf` enters at the same checks without that |
| Entering the ledger of imports | The ledger leaves out rows that it has seen, and an update must apply again after someone's edit |

`update` writes its fields to every match, as `patch` does, so it also ends their conflicts. `import --update` writes
only the values that differ. A sheet is usually an export with one column changed, and to write all its columns would
put each in conflict with any edit that is still at sea.

CSV has no types, and an import reads unknown columns as text. An untouched export would thus have turned every number
in such a column into a string. So a cell that reads as the record's value changes nothing, and another takes that
value's kind if it can.

## A filtered diff
It can start from the changes and test each, or query both roots and compare the matches. Either can be the whole atlas
while the other is small, and neither size is known in advance. It starts from the changes, and turns to the matches
after 1,024. On 40,000 records, with 1.9 MB that can't be compressed, a cold boat fetched 33 kB for 4 changes and a
filter of everything, and 620 kB for 40,000 changes and 100 matches.

## Measured
One run each, on a million generated records of about 700 bytes. The machine's 32 cores had a load of about 55 from other
work, so the times are rough. The only station's include settling.

| Command | Where | Seconds | Peak MiB |
|---|---|---|---|
| `update` of 2,367 records | cold boat; station by HTTP | 0.7; 0.4 | 95 |
| `update --dry-run` of all | cold boat | 3.7 | 305 |
| `update` of all | that boat; station by HTTP | 3.0; 6.5 | 554 |
| `import --update`, two columns | boat; station by HTTP | 10.1; 13.5 | 567 |
| `revert` of that | boat | 19.4 | 561 |
| `delete` of all, and its `revert` | station by socket | 5.9; 16.2 | |
| `diff --stat` of all | station by socket; by HTTP | 3.2; 3.6 | |

The serving station peaked at 573 MiB over all of those.

## What the random test found
With the three commands among its steps, one history failed with "a commit that nobody made". That was the commit by which
a sync [contests an old import](old-imports-and-puts.md), which the model did not know. The test takes such a commit in,
and checks that it only unsets fields that some put left out. It does not predict when one is due.
