# A backup of the records keeps their origins

## The problem
A record's licence and data set belong to the commit that imported it. An export listed them for the whole file, so a
restore gave each record all of them, and an embargo by data set no longer found its records.

| Option | Verdict |
|---|---|
| Write the licence into each record | NDJSON is exactly what is stored, and a restore would change every record |
| Credits for ranges of ids in one commit | Everything that counts credits goes by commit |
| Find each record's credit in a second query | It reads the records again |
| **Note each record's commits while the query runs, and write `FILE.origins`** | Chosen |

The query ends with the lengths of the runs of records that share an origin. The export writes those out by id, so the
NDJSON may be sorted or cut. A restore tries the whole file as a dry run, and then imports each origin's lines.

## Costs and limits
- A restore of several data sets reads its file three times, and needs room for a copy in `$TMPDIR`. That was not timed.
- It is several commits. If it is killed between them, the same command does the rest.
- The query holds 16 bytes for each change of origin between neighbouring records.
- A record that two imports have written gets both credits, joined, and the first two of their names.
- CSV, GeoJSON and GeoParquet get the same file if they have several origins, and are restored by way of NDJSON. A row that was added
  to one gets all the credits. `TestAnExportGivesEachRecordItsOwnCredit`
- An archive still gives each record all the credits: NDJSON would lose its tables of events, and to read it once for each origin
  grows with their number. So does a download over HTTP, which is one file.
