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
NDJSON may be sorted or cut. A restore tries the whole file and then each origin's lines as dry runs, and then imports those.
At first it tried only the whole, and an edited backup was committed in part: `TestBackup_IsRefusedBeforeAnyPartIsCommitted`.

## Costs and limits
- A restore of several data sets reads its file four times, and needs room for a copy in `$TMPDIR`. That was not timed.
- It is several commits. If it is killed between them, the same command does the rest.
- The query holds 16 bytes for each change of origin between neighbouring records.
- A record that two imports have written gets both credits, joined, and the first two of their names.
- CSV, GeoJSON, Parquet and archives still give each record all the credits. The manual calls none of them a backup.

## The same for other formats
This was built (`6e47fb29`), and undone. An export of several origins as CSV, GeoJSON or GeoParquet got the same file beside it, and was
converted to NDJSON and imported in parts. Each record came back with its own credit. But a table is what people edit and import, and the
test of the fixes found at once:

- An edited table passed its dry run, and then one part was committed and the next refused.
- `revert` of the printed root undid only the last part.
- `--dataset` was dropped, so an embargo by that name held nothing back.

The first and last can be mended, but the second is the design: a credit belongs to a commit, and an import of a table is promised to be one.
Too many credits are the lesser fault. The export also took 1.3 s of CPU in place of 0.8, for 300,000 records. A fix needs credits
for parts of one commit.
