# Importing: what is sorted, and where the time goes

## Problem
An import must fold repeated ids, skip records that the head shows already, refuse a bad line before changing anything,
and store edits in the order of their lines. (What it does to records that exist is in [importing-again.md](importing-again.md).) Then it is settled: sorted by id, and three more times by index key. The aims
were 50 million records in 700 MiB, and 150,000 records/s on 5 cores.

## Steps
CPU in µs a record, for 3 million scattered records with `GOMAXPROCS=5`. These two columns come from a throwaway program
that called `Import` and `Merge` and noted the CPU time at each stage. `tools/corebench` repeats the total through the command.

| Stage | First version | Now | Change |
|---|---|---|---|
| Parse, and sort by id | 5.2 | 3.4 | Into an empty atlas, only ids and line numbers are sorted |
| Fold and check | 2.7, on one core | 0.2 | No second sort; lookups run in parallel |
| Encode blocks | 17.7 | 3.2 | A station's import uses zstd rows, not columns |
| Decode, and sort by id | 7.3 | 2.5 | The same |
| Build documents, and sort index rows | 16.5 | 15.1 | |
| Build indexes | 15.3 | 14.5 | |
| **All** | **64.7** (47,000 records/s) | **39.0** (91,000 records/s) | |

- **One sort, not two.** The first version sorted whole edits by id to fold them, and back by line to store them. Now they
  are spooled in their own order, and folding only lists the lines to drop or replace.
- **Fast blocks ashore.** Columns save a boat's uplink, which a station's import never uses. The price is disk: 120 bytes
  a record against 68, of 780 in all. Boats' imports and all commits still use columns.

## What is left
Four fifths is settling, and most of that is compression: zstd of four copies of each record into leaves (about 12 µs),
and S2 of the same rows through scratch files (about 5). Rows could be compressed once for all three indexes; that is not
built. The aim is missed: 33-49 µs a record allows 100,000 to 150,000 records/s on 5 cores if all are always busy, and
the best seen on a shared machine was 104,000, for 1 million survey records.

More cores helped little here. With 12, workers spent 87 of 250 seconds waiting for the pack file, on a disk that wrote
300 MB/s for all its users. The guess was that the fsync which ends a pack stalls them, but syncing every 4 MiB outside the
lock made no difference that showed through the noise (72 and 49 s without, 52 and 107 s with), and was dropped. It is
worth trying again on a quiet machine.

## Disk at the peak
Index rows in scratch are larger than the indexes, and used to be held until the last segment was built: 1,240 bytes a
survey record at the peak, for 624 at the end.

- Scratch is now given back as segments are built, by punching holes in the files. That needs Linux, and on a station
  only happens if no other station could be pulling the same rows.
- Two runs, of 50 and 44 million records, were still stopped at a limit of 44 GB. The second had reached 990 bytes a
  record, against 890 for 10 million. The cause, by arithmetic and not by a trace, was the second tier of merges: 64 files of 64
  sheets each are held twice while they are merged. Files that have been merged once now wait until there are 256.
  Then 50 million peaked at 879 bytes a record.
