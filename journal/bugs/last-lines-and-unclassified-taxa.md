# Last lines that became records, and taxa with no classification

## Last lines
Of 19 last lines under four orders of columns, most became records: `END_DATA` with empty cells after it, `Median`, `SD`, and `Mean` if a column of names
had `NA` or `#DIV/0!`. A bare `END_DATA` was refused, but as the rest of the line before.

Marks of the end, and statistics that are spelled out, are skipped and quoted in the summary (`TestLinesThatAreNoData`). To skip short words too would lose records:
`SE` is a country, and `Max` may be a dolphin. To refuse them everywhere would refuse sound tables. So such a row is refused only if it has no name of its own and follows
the last row that has one (`TestLastRowThatMayBeAStatistic`). No id is made of a row's number, so the other records keep theirs.
At first this cost 15 to 50% more CPU to read a table that starts with its names, so the verdicts on names are remembered.

## A taxon with no classification
`--taxon Mollusca` gave the records that name that phylum, as if they were all.

| Option | Outcome |
|---|---|
| Refuse the search | Nothing tells a phylum from a genus, so this would refuse right answers, and break the documented filter |
| Learn ranks from other records | Whether a record matches would depend on others, which a boat may lack. The answer would still be short |
| Say so in the answer | Chosen. The records are the same, so only the silence is gone |

The check reads only what the peer holds, so it adds no bytes to a link. A boat that lacks that part of a classification can't tell that a name is missing from it.

## An independent check of the import
| Check, on real processes | Outcome |
|---|---|
| 400 random CSV, JSON and GeoJSON files, a quarter of them damaged, against `63ded7ef`, which lacks the faster paths | The same ids, records, summaries, refusals and CSV |
| 18 sequences of full and partial sheets, edits and reverts, with two kinds of id: by `5e6d719c`, across the upgrade, and by this build | A partial sheet was refused after the full one had been reverted or its records deleted, though nothing was left to lose. Records that are known to be gone don't count (`TestSheetOfFewColumns`) |

Two needless refusals are left, and `--corrects` passes both: after the fields were unset by hand, and after an earlier version reverted a fuller sheet.
