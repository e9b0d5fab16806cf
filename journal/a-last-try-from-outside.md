# A last try of the fixes of wrong answers, from outside

## The problem
The reproductions of lost data and wrong answers all passed, but each is one case of its kind. Someone who had not written those fixes tried
other cases on the real programs, and had a tool save sample files again as people, Windows and spreadsheets do.

## What was tried
| What | How much | Found |
|---|---|---|
| Other forms of a CSV, a TSV, a workbook, JSON, NDJSON, GeoJSON, tables of events and of measurements, a sheet for `--update`, and an archive's three files | 678 files | The headings below |
| Units in headings, `days since`, codes for missing, wrappers, repeated ids, measurements under `--update`, accents, authors | About 50 files and searches | The checklist and the report below |
| Sheets with no root over patches, removals, puts, imports, updates and reverts | 8 records | Nothing: each is a conflict |
| A split haul, an unknown datum at an edge, and an unplaced name, through each command that takes a filter | 22 commands | Nothing: each tells of it, but `keep` doesn't of the datum |
| Five ways in which synced drives name a conflicted copy, and copies by hard and symbolic links | 10 folders | Nothing |
| Credits under a pending row, a rescue after its revert, and an edit of the first of three undone rows | One history each | Nothing |

Parquet had no other forms, as it has no text to spell otherwise.

## What was mended
- **An archive's headings became a record,** with warnings about its place and date, if `ignoreHeaderLines` didn't count them. A row in which several cells
  name their own columns is now no record. It is skipped if it comes first, and refused after other rows, which may be titles.
- **A checklist had two lines for one name** with a no-break space or a loose accent, though `--species` finds both. It now lists names in their normal form.
  `summary --by` still groups values as they are stored, which is how to find such a slip.
- **`--update` said that a list of measurements stayed as it was,** where it had added the file's rows and kept the others.

## What was left as it is
| Form | Outcome | Why |
|---|---|---|
| `(3.25)` and `3.25-` | Text, and a flaw | Brackets may as well mean that a value is estimated |
| `Scientific Name` | Refused, with the `--map` to give | To read it would change the ids that are made of a file which also has standard headings |
| Totals or units in an archive's table | A record, with warnings | `meta.xml` says what is data |
| A line of units that has only `day of year` | A record, with a flaw | No number in it shows that it is a unit |
