# Files with two readings

Ten reproductions showed an import losing or misreading something with exit 0. Two rules cover them. Where a file has two
readings, keep both or refuse, and report every row that is dropped, replaced or gone. What a file states is read, or
refused by name.

## Rows that are dropped or replaced
The note on a repeated id came from the reader, which parses only 10,000 lines of NDJSON. `taken_as_corrected` needed half
of the rows to differ in name, position or date. The importer sorts every row, so it now lists both, with no threshold.

| Option for a repeated id in NDJSON | |
|---|---|
| Number it, as in a table | The earlier line would take the id that the later one has, so each file that was imported before would double a record |
| Refuse it | A log that appends its corrections is documented, and would stop working |
| Report it (chosen) | The earlier line is still in no commit, but it is in the file, and is named |

A like table has the bytes of a correction ([the proof](tables-that-share-ids.md#what-remains)), so it still replaces the first.

## Rows that are gone
A mended name gives a row another made id. To move the row to the old id is a guess: a log that loses a cod and gains a
sole has the same bytes. So both records stay, and the old one is named until it is deleted.

The ledger goes from ids to imports, and not back. So the ids that the input has are sorted, and merged with a scan of it.

| The input | Scans |
|---|---|
| shares no id with an earlier import, and has its own ids | nothing |
| shares none, and its ids are made | the ids of its data set |
| has an unchanged row of an import, or an id of one with its file's name | all ids with its `--id-prefix` |

The last grows with the member's own ledger. Beside 2 million other ids, a dry run of three known rows took 1.0 s, and one of
new rows 0.02 s (one run each, on a busy machine). A range of ids for each import would not help with UUIDs, and the import's
own commit may not be aboard. A second tree, from tables to ids, would end that cost and nearly double the ledger. It was not built.
[A count and a range](testing-from-outside.md#files-with-two-readings-and-short-answers) now spare most imports the scan.

Wrong guess: that a shared id shows the same table. A file of two corrections would then list all the rest as gone, so it takes an
unchanged row or the name too. Rows that only the log of folder version 5 knows are not listed, as it doesn't say which import had them.

## A restored image
Nothing at sea can tell ([the proof](bugs/restored-folder-skips-rows.md#what-no-rule-can-tell)), but the next sync can: the ledger then has a commit of
this member's that has not seen the import, and that the import had not seen. The note of the ledger's place remembers the first
import that left rows out unasked, so a sync reads only the notes since. It survives automatic syncs. The rows are not stored, so the sync can only name the import.

## Split rows
The test of how well cells fit their columns is deleted, with the count of how often lines add up (100 lines).

| Rule | |
|---|---|
| Refuse lines that add up to a row | Misses a split row that is also short, which the old test caught |
| Refuse any two lines that fit in a row | Would refuse most sparse logs, such as `h5,Cod,,2020-05-05` before `h6,Cod` |
| That, unless they fall short and the first ends in a number or a date (chosen) | Sound files with very short rows that end in text are refused |

## Wrappers
A list of names such as `results` would miss the next API. An object is a wrapper if it has no Darwin Core term, and a list in which
something has an id, a name, a place or a date. A term beside the list, or a second such list, would be lost, so it is refused.

## Units in headings
Such a column is treated as if it were mapped, so units, joins and checks need nothing new. That changes a made id that hashes it.

| Option | |
|---|---|
| Keep the old ids | They hash only the species, so each day's file of one name would replace the last |
| New ids (chosen) | The row carries its old reading, so the same member's earlier import is refused as a double, or mended if the ids are its own. Another member's is [looked up](testing-from-outside.md#files-with-two-readings-and-short-answers) |

`days since` follows section 4.4 of the CF conventions. An origin before 1583 is refused, as CF's calendar is Julian there and many
writers' is not. So is a unit that names another calendar. Wrong guess: that `1.985` under such a unit has one reading. It now goes through the reader of numbers.

## Codes for what is missing
A list of codes would take -9 from a real haul off Ireland. So the table must show the code itself, and the coordinate stays as a verbatim one.
Only a coordinate of nines, or two equal whole ones, has the table read once more: otherwise every western table would be.
JSON is never changed, and a table may show nothing, so the flaw for 0,0 now covers any two equal whole numbers below zero.

## Accents
Made ids are in NFC. A line carries the id that earlier builds may have made: of its bytes, or else of its data set's name in NFD. The row keeps
that if the ledger has it, or if the atlas has some row of the file only under such an id. At sea another member's loose records can't be seen, so they double, [with a warning](bugs/two-last-short-answers.md).

## The statistic that looks like a row
[The proof](ambiguous-sheets.md#lines-of-statistics) holds: `Miðgildi 7` and `Síld 7` under 4, 7 and 12 differ only in a word. It is stronger than it says. If the last count is any
median, least or greatest, a refusal would stop every list that ends in its smallest count. The line is kept, so nothing is lost, and once it is deleted from the file its record is named as gone.

## Tests that changed
None is a test under load. `TestKnownBugAFolderRestoredInPlaceSkipsARowAtSea` demanded the right count after one sync, which no rule can give. With the same fault,
`TestImport_InAnImageAfterARebootIsNamedByTheNextSync` demands that the sync names that very import, once, and that the count is right after the file has come again.
The like table's test demanded a refusal, and now the list of the six replaced ids. Three tests of short rows had files that could be split, and now expect a refusal or have other rows.
