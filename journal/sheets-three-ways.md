# A sheet is compared three ways

## The problem
To export, correct in a spreadsheet and `import --update` corrupted records with exit 0, in fourteen known ways. Whether a cell was touched was
judged by lists of spellings, one cell at a time, after the reader had tidied it, and against the head. The export's root was only a guard.

## The design
The file's reader sends each cell as it is written. The database compares it with the value at the export's root (`internal/model/resave`), and
what is changed with the head (`internal/db/bulk`). It goes through the rows twice: to see what each column shows, and then to decide.

### Where cells are read
| Option | Outcome |
|---|---|
| In the reader, by the rules for any table | Untouched untidy cells are false evidence: one old `12,5` would make a typed `1.125` a thousand times more. And an untouched cell could have the file refused |
| The reader fetches the exported records | It has only queries, over a socket, and the head could move between its reading and its commit |
| In the database (chosen) | It knows which cells are no longer as exported, and only those show the program's spelling. `spelling` moved down to the model for this |

A sheet with no root is still read by the reader, and then compared in the same way with the head.

### What a column shows
A loss is something that programs take away, such as zeros or decimals. Each untouched cell that still has it is evidence that no program was at work.
Wrong guesses on the way:

- *Any precise cell is evidence.* Excel cuts the seconds of `2020-05-05 10:11:42`, and leaves `2020-05-05T10:11:42` as text. Only values of one shape count for each other.
- *More decimals are evidence.* `55.1` may be `55.103` to two places, and a narrow column keeps `3.65432` but makes `123.457`. A cell is an edit only if another has more than any format that explains it.
- *One cell is enough.* Somebody may type one `007` again among hundreds that have lost their zeros. Beyond five lost for each kept, the file is refused.
- *A date that fits its exported value in some order is untouched.* To swap day and month is the commonest correction of a date. It takes a date with only one order, or five different ones that fit.

A column of new values nearly always has one that looks like its old value rounded, so one in twenty passes as an edit. These thresholds are judgements, and were not fitted to data.
Whatever is passed over is listed in the summary, so a wrong judgement is not silent.

### How an edit is read
At first an edited cell went through every reader that knows untouched ones, so a typed `20-` became -20, and a code a date. Other respellings were known only in untouched cells,
so an edited `false` stayed GDAL's `0`. Now a column notes what has been done to its untouched cells, and just that is undone in its edits. The cost: a date with a short year,
outside the terms for dates, stays as it is typed unless another cell of its column is respelt.

### Where it commits
| Option | Outcome |
|---|---|
| On the export's root | The second import of a sheet conflicts with its first |
| On the first import's root | After a revert of that import, the same sheet writes nothing, or conflicts with the revert |
| On the head, and refuse if a changed cell has a later edit | One colleague's edit stops a whole sheet |
| On the head, with a [scope](exact-edits.md) where a changed cell has a later edit (chosen) | It must know the sheet's own earlier commits |

The folder notes those commits under the export's root. A line in the commit's message would travel to other folders, but changes what users wrote, and needs
every later edit's commit to be fetched. If the note is lost, the first import counts as anybody's edit: it stays, or is a conflict.

A cell that is as exported, over a value of an earlier import, was either changed back or is in another copy of the export. Other edits that both files share
seemed to tell which, but two people may fix the same slip in their copies. So it is refused.

A dry run of an export names the export's root. The page gives that root back as the parent, and the head's would have meant "write all its values".

## Measured
`go test ./test/roundtrip -run Programs -first 1000 -seeds 200` sends each seed's export through twelve routes: LibreOffice in American, British and German settings,
pandas, R and `ogr2ogr`, all as Debian has them. Those seeds were not used before. No file wrote anything but its meant edits.

| Records | Files | Refused |
|---|---|---|
| Ordinary | 1,200 | 0 |
| A third of whose values are odd | 1,200 | 236: GDAL had made `12,5` or `30 m` a number (110) or dropped a time's zone (52), pandas had saved `=1+1` as a formula (56), or a German LibreOffice had read `1.125` as 1125 (18) |

The 120 seeds before them found two faults: `WAHR` typed into an empty cell was written as text, and GDAL's `30` for `30 m` was taken for an edit.
Cases that were written afterwards found a third: `55123456` for `55.123456`, which Excel is known to make where the point sets off thousands, was written.
Excel itself was not run, nor was any program that writes Parquet. The tests act their parts.

Tests of the whole command then found 14 faults that no seed had, 9 of them new with this design: the seeds add no columns, and import each file once, on one peer.
Each has its account in `bugs/`. After their fixes, seeds 2000 to 2199 passed too, with 248 odd files refused, and no ordinary one.
Tests of the clients found 14 more, half of them new. After those fixes, seeds 5000 to 5199 passed, again with 248 odd files refused: 136 for texts made numbers, 51 for formulas, 42 for zones and 19 for thousands.

## Costs
- **Time.** 300,000 rows of 12 columns, on the only station, with settling. Three runs each, in turn, on 32 cores with a load of 60, so the times are rough.

  | The export | Before, s | After, s |
  |---|---|---|
  | untouched | 2.3 to 3.3 | 7.4 to 9.4 |
  | with one column changed throughout | 4.3 to 7.5 | 13.4 to 14.3 |
  | and all its dates respelt | 3.9 to 7.6 | 13.5 to 18.7 |

  The last took 25 s before a table remembered its comparisons, and told words from dates at a glance. NDJSON now goes through the reader too, which was not timed.
- The export's root must be readable, even for a file that changes nothing.
- GeoJSON grows by 75 bytes a feature, for `_root`.

## What no rule can tell
- Two copies of one export, imported by one folder, that change the same cell: the second is taken for a correction of the first.
- A file with no root whose point and coordinates disagree: the point may be a station's nominal one, and never moved. It is refused.
- An edit in an archive's table of events: that row may also be a record of its own, whose values its occurrences never had. It is listed, and not written.
- A lone `007` that is made `7` on purpose in a spreadsheet, which would have done so anyway. It is listed, and `--edited` writes it.
