# Tables that share ids

## The problem
[The ledger](import-ledger.md#data-sets-that-share-ids) refused a row of another data set only if rows or archives named theirs.
Two plain tables, both numbered from 1, still replaced each other with exit status 0: the second passed for a correction.
A boat at sea has no records to compare, and a correction must go on importing with no option, under any file name or from a pipe.

## The rule
A fingerprint has a 16-bit hash of its row's name, position and date. A row that differs from its last import in two of them looks like another observation.
A file is refused if such rows outnumber those that differ in none, with a tenth of those that differ in one. The code is in `internal/db/importer/observation.go`.

| Choice | Instead of | Why |
|---|---|---|
| Two aspects | All three | Tracking data have one species, and a monitoring site one position |
| The whole file decides | Each row | One row that was typed a line too low is a correction, and its unchanged neighbours show that |
| A row that differs in one counts a tenth | Fully, or not at all | Fully lets next year's table from one site pass if its commonest species fills most rows. Not at all refuses a corrected sign with one corrected name |
| A count for each import that first brought ids | One for the file | A table that grows into another's ids would vouch for those rows with its own |
| Ids of 32 bytes, URNs and URLs are exempt, [unless they count](#long-ids-and-one-aspect) | All ids; or only mere numbers | They don't collide by chance, and so cost nothing. `obs-1` does collide |
| A shared `datasetKey`, `datasetID` or `--dataset` exempts a row | Any shared name | One institution has many tables |
| The file's name is not used | Trusting the same name | Two downloads are both `occurrence.csv`, and a correction is `final2.csv` |
| 16 bits | 8 | A table of one haul has one position and date, so one file in 128 would pass by chance |
| Only ISO dates and decimal positions count | Any text | An older build kept `55°30'N` and `14/03/2021` as text, so a new reading would differ in two |

Mere numbers collide most, so they get two more aspects. If name, position or date is missing, as with columns that were not mapped, all other fields stand in.
Otherwise the count does, but only beside the name. That was added when the trial below let three pairs of eDNA samples pass.
Lines of one NDJSON input with the same mere number are judged alike, as `cat north south` lost rows in the same way.
For a row that an older build imported, the aspects come from its record, which its correction needs in reach anyway.

## Trials
Slices of 1, 10, 100 and 1,000 records, in order of date, from four published data sets (tracking, benthos, seagrass and eDNA). Each was numbered from 1, and lost its data set's names.

| The second file | Refused |
|---|---|
| Another data set | 45 of 45 |
| Any other slice of the same | 45 of 45 |
| The very next slice, of 100 or more | 21 of 21 |
| The very next slice, of 1 or 10 | 12 of 24 |
| Corrections: every sign, time zone or name; a new column; 5% of rows in all three; every sign and 2% of names; only the corrected rows | 0 of 147 |
| Every sign and every time zone at once | 21 of 21, which then needs `--corrects` |

The twelve that passed are of the benthos and the seagrass. By the rule's terms they can't be told from a correction of one thing.

A million rows with mere numbers and random values, which is the worst case, on a lone peer. Three runs of each build in mixed order, on a busy machine:

| | Before | After |
|---|---|---|
| First import, seconds of CPU | 13.5 to 14.9 | 14.5 to 14.9 |
| The same again | 3.3 | 3.6 to 3.8 |
| The folder, MiB | 192.9 | 201.2 |

That is 9 bytes a row. Other short ids take 7, and unique ones none.

## Long ids, and one aspect
All that this rule let pass was first called a proved limit. The argument covered only a file that could be a correction, and two kinds lay outside it.

**Long ids that count.** A template gives two tables the same long prefix, URN or URL, and 1, 2, 3. Such rows have hashes too, at 7 bytes each, while UUIDs and hashes still have none.
They take more proof than short ids: most rows must differ in several aspects, and six aspects in all. So one row that is retyped wholly still imports, as does every sign with a third of the names.
Rows that the ledger took without these hashes get them when they are next corrected.

**One aspect with no pattern** (`mapping.go`). Take the distinct pairs of an old and a new value. A file is refused if a quarter of them, and at least four, repeat an old value, and as many repeat a new one.
The aspect must differ in 20 rows or more, and in four fifths of all.

| Choice | Instead of | Why |
|---|---|---|
| Both sides must repeat | Refusing when one old value gets several new | One placeholder date becomes each row's own, and a genus becomes species |
| The same values in other rows pass, give or take one | Refusing all that is many to many | A column that was sorted alone, or pasted a row too low, is put right so |
| Only name, position and date | The count and other fields too | Counts that are taken again are many to many |
| A sample of 1,024 distinct pairs, by a fixed rank | All pairs; or the first rows | Among tens of thousands, hashes of 16 bits repeat by chance. The first rows of a sorted table have one date |

These thresholds are judgements. They were tried on the made-up tables of `TestTablesThatShareIDs`, and the trials above were not repeated.

## What that left
A second table B replaces the rows of a table A with the same ids, if neither names its data set and B is one of these:

1. A with some rows changed in any way, or with other fields than name, position and date changed. Tables that have only a `locality` for a place differ so.
2. A with one aspect changed by a pattern. That is any change if the old values, or the new, are all alike or all distinct, as the times of a track are.
3. A with one aspect changed in any way, in fewer than 20 rows or four fifths of all.
4. Any table, if the ids are long and don't count, or are long and too few.

**No rule gets these right.** Take two users who have imported the same A. One corrects it in such a way, and saves the result B. The other has surveyed again, and has a table with the very bytes and name of B.
Both run the same command, on equal folders, in equal atlases. An import has no other input, so it does the same for both.
The first was promised that a corrected file replaces its earlier import, with no option and no conflict. The second needs A's rows to stay. To replace fails the second, and to refuse or keep both fails the first.

The same holds of any B at all, as anything might be a correction. So the argument shows that some user loses, and not where the line belongs. It is drawn to refuse what no usual correction makes,
and `--corrects` serves the rare one that does.

**The safest default** that keeps the promise is to replace, and say so. Nothing is destroyed: `revert` brings A back, and `history` has its values. If at least half the ids shared with an earlier import differ in an aspect,
the summary says that the file is taken for a correction, also at sea, in a dry run and on the page (`taken_as_corrected`). Where only other fields differ, or the ids are long and don't count, it has only the count of changed records.

## Every field, and the file's name
The line was in the wrong place. Two seal counts that differed in every locality, observer and count [replaced each other](bugs/second-table-replaces-first.md) without a word, and no usual correction looks like that.
A refusal costs one option, and a wrong guess a table. So a second comparison (`likeness.go`) says what a plain correction is, and refuses the rest: some rows mended, or one thing throughout.

| How a boat at sea knows which fields differ | Why not, or why |
|---|---|
| More named aspects, such as locality and observer | The next table has `site` and `diver` |
| Two sums of the fields' hashes, from which the one field that differs can be solved | Only 4 bytes, but a column that is filled in looks like one that is replaced, and a date with its year, month and day like four |
| A hash for each of a few buckets of fields | The same, within a bucket |
| Reading the earlier commit | A boat collects those |
| 16 bits for each field's name and value, in the ledger alone (chosen) | Nothing is sent, and the error can name the columns. A `seen` has no room for it, so the record stands in |

| Choice | Why |
|---|---|
| Fields that one correction changes together are one thing | A new name brings its id, genus and family |
| The file's name counts after all, but only against a file | Two downloads may share a name, so that proves nothing. `oban` and `mallaig` are a sign. The header has a hash of it |
| A column that varies and agrees row by row clears a file | It is what shows a person that two sheets are one. Row numbers and the species of a printed form don't count |
| Under another name, a row or two may change in one ordinary field | The first try refused those too, and broke two scripts of the command line that correct `one.ndjson` by `two.ndjson` |
| Only ids that end in a UUID or a hash are exempt | Any other long id may come from a template |
| Rows that folder 7 noted, out of reach, exit 3 unless as many are unchanged | To read the ledger again at the upgrade would download all of a member's imports |

A million rows of twelve columns with short ids, on a lone peer. Three alternating runs of each build, on a busy machine:

| | `d98252e2` | After |
|---|---|---|
| First import, seconds of CPU | 17.0, 20.7, 20.7 | 18.9, 21.8, 21.3 |
| The same again | 7.5, 9.3, 8.9 | 9.1, 10.6, 10.3 |
| The folder, MiB | 144 | 154 |

The thresholds are judgements, tried on the made-up tables of `TestSecondTable`. The trials on published data were not repeated.
`long_ids_of_a_tiny_file` in `TestTablesThatShareIDs` expected two rows with another position and date to pass, and now expects the refusal.

## What remains
Under the same file name, or with none, a table that differs in only one thing is a correction of that thing: the argument above still holds for it. `revert` brings the first table back.

At first, so was one under another name that agreed in a column, or changed only its counts. But a yearly survey of fixed stations is just that. With three rows or more it is now refused,
which costs a correction under a wholly new name one `--corrects`. To refuse under the same name too would ask that of every column that is mended in place.
That was tried, and refused twelve plain corrections of `TestSecondTable` and `TestTablesThatShareIDs`. One of them, `date_mended`, has the very rows, file name and ledger of `TestKnownBugALikeTableIsTakenForACorrection`.
The file's folder or time would not tell either: a correction is saved anywhere, and a logger writes each day's table over the last.

## Other records that were left out
- **A workbook's later sheets** were listed in the summary, in the same words for `Notes` as for `2021`. One that holds occurrences makes the import ask for `--sheet`.
  Reading them all was ruled out, as their made ids are the same. A list of species, a glossary, a blank form, events and measurements don't count.
  Two cases of `TestATableIsNotTakenForACorrectionOfAnother` took the first of two such sheets unasked. One names it, and the other has a workbook of one sheet. `TestLaterSheets` has the refusal.
- **A later sheet with no headings** stops the import if most of its first 200 lines fit the first sheet. A line fits if three quarters of its cells have a form that their column has there: a number, a code, a few words, or prose.
  The columns' types would not do, as `lat` or `haul` has none. Reading the sheet was ruled out: with no headings, nothing shows that two columns of numbers have not changed places.
  `TestLaterSheetsWithoutHeadings` has such sheets, and notes that pass. Notes that are mostly a word and a number each need `--sheet` beside a table of just names and numbers.
- **An `.xls`, `.xlsb` or `.ods` beside a table in a zip** can't be read, so its first 16 MiB of text are searched for a heading of ids or names. Refusing all of them would refuse every zip with a sheet of notes.
  The tests have hand-made bytes, and no file that a spreadsheet wrote.
- **What is unpacked to `$TMPDIR`** may have 256 MiB and 200 times the input's size, over all layers. A fixed limit would refuse a large sound tar.

## Start-up
`--help` seemed to take 15 MB more than at `5e6d719c`. The same binary takes 40 MB as the linker left it, and 23 MB once copied, so that is how the kernel maps the file, and not the program.
Between copies the growth was 1.4 MB. Compiling the readers' regular expressions on first use took it to 0.3 MB (23.6 against 23.2, the means of three runs).
