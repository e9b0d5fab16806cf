# What a data manager's commands cost

## The problem
Rules, review, the feed, publishing, the new ways to sync and the new formats had each been timed alone, by command, or not at all.

## How it was measured
[One program](trials/features.go) takes an only station and a boat through them all, by command through a serving peer, over HTTP, or in Go. The small atlas has 5,000 records
and a hand-in of 1,000, and the large one 500,000 and 200,000 (`fleet gen records --seed 4242`). The rules have OBIS's preset, which every record breaks, and protect a species.
The imports by format have ten fields of the hand-in's records. Go reads only NDJSON, and HTTP can't publish. It checks that each step succeeds, and not its answer.
`--max-bytes` stops at its limit of 20 kB, as it should.

These are the CPU seconds of all processes, on four cores, in two runs of `c4d6f2a8`. **Other work kept the load of 32 cores at 60 to 450, and that alone doubles a figure.**
A step also pays for what the station does meanwhile, such as settling the revert.

| Step | Small: command | HTTP | Go | Large: command | HTTP | Go |
|---|---|---|---|---|---|---|
| rules | 0.04, 0.09 | 0.02, 0.02 | 0.03, 0.03 | 0.05, 0.05 | 0.03, 0.02 | 0.03, 0.01 |
| first publish | 0.35, 0.65 |  | 0.50, 0.62 | 24.7, 18.5 |  | 26.2, 31.3 |
| import under rules | 0.11, 0.19 | 0.09, 0.10 | 0.08, 0.08 | 8.6, 5.7 | 9.2, 7.4 | 7.7, 8.8 |
| sync --dry-run | 0.04, 0.07 | 0.02, 0.02 | 0.02, 0.03 | 1.7, 1.2 | 2.1, 1.5 | 1.9, 2.2 |
| sync --max-bytes | 0.06, 0.12 | 0.04, 0.03 | 0.05, 0.04 | 0.14, 0.08 | 0.13, 0.05 | 0.07, 0.06 |
| sync --quick | 0.06, 0.12 | 0.07, 0.06 | 0.04, 0.04 | 3.3, 2.4 | 3.4, 2.3 | 3.0, 2.7 |
| sync after those | 0.10, 0.14 | 0.13, 0.06 | 0.07, 0.09 | 3.2, 2.2 | 3.5, 3.3 | 3.4, 2.9 |
| log --author at the station | 0.04, 0.05 | 0.01, 0.01 | 0.00, 0.01 | 0.9, 0.5 | 1.0, 0.9 | 0.6, 0.8 |
| review at the station | 0.05, 0.13 | 0.02, 0.01 | 0.01, 0.03 | 2.3, 1.6 | 2.7, 2.3 | 3.0, 2.2 |
| changes at the station | 0.02, 0.08 | 0.01, 0.01 | 0.00, 0.00 | 0.9, 0.9 | 1.3, 1.2 | 1.1, 0.6 |
| flaws at the station | 0.09, 0.18 | 0.08, 0.07 |  | 7.8, 6.3 | 5.8, 7.0 |  |
| log --author at the boat | 0.02, 0.04 | 0.02, 0.01 | 0.01, 0.00 | 0.5, 0.5 | 0.5, 1.0 | 1.1, 0.5 |
| review at the boat | 0.07, 0.10 | 0.06, 0.03 | 0.04, 0.04 | 4.0, 3.9 | 3.9, 8.0 | 5.5, 4.7 |
| changes at the boat | 0.03, 0.05 | 0.02, 0.01 | 0.01, 0.01 | 0.8, 0.8 | 0.9, 1.4 | 1.1, 0.6 |
| flaws at the boat | 0.21, 0.29 | 0.21, 0.13 |  | 7.7, 9.8 | 8.4, 14.9 |  |
| sums | 0.03, 0.07 | 0.01, 0.01 | 0.02, 0.02 | 0.8, 1.1 | 1.0, 2.1 | 1.2, 0.8 |
| publish the hand-in | 0.16, 0.26 |  | 0.11, 0.16 | 6.8, 8.7 |  | 11.9, 8.9 |
| revert --author | 0.06, 0.10 | 0.09, 0.05 | 0.05, 0.04 | 4.8, 5.6 | 5.5, 9.4 | 7.4, 5.6 |
| publish the revert | 0.16, 0.34 |  | 0.18, 0.23 | 19.0, 27.7 |  | 18.7, 23.9 |
| publish again | 0.03, 0.05 |  | 0.01, 0.01 | 4.9, 5.0 |  | 3.5, 5.0 |
| import plain.ndjson | 0.07, 0.12 | 0.05, 0.05 |  | 4.8, 7.6 | 6.9, 9.7 |  |
| import plain.csv | 0.07, 0.16 | 0.07, 0.06 |  | 4.5, 8.1 | 5.7, 5.1 |  |
| import nccsv.csv | 0.09, 0.15 | 0.07, 0.04 |  | 9.4, 11.6 | 6.3, 7.3 |  |
| import ecotaxa.csv | 0.07, 0.20 | 0.04, 0.03 |  | 5.5, 8.7 | 4.2, 5.5 |  |
| import obis.json | 0.07, 0.14 | 0.05, 0.04 |  | 6.3, 6.3 | 4.9, 5.1 |  |
| import obis.parquet | 0.10, 0.19 | 0.08, 0.06 |  | 12.3, 9.1 | 10.6, 9.5 |  |

No way is clearly dearer than another, but for the 0.02 to 0.05 s that a command takes to start.

## What was changed
**Publishing a pending root was the worst gap.** Before, "publish the revert" took 36 s by command and 29 in Go, in a calmer run whose first publication took 15.
Each protected place is one search, and each search applied all 200,000 pending edits again. So the cost was their product, and up to 5,000 searches are allowed.

| Option | |
|---|---|
| Settle first | A boat can't, and `--root` may name a pending root |
| Read every record if there are pending edits | One patch would cost a whole publication |
| **Search the settled part, and take every record with a pending edit for a mate** | Pending edits are applied once. A needless mate is judged, and found unchanged |

Alone, in one pair of runs on the same folders with a pending revert of 200,000 records that had been undone and redone, that took a publication from 51 s to 22. What it costs: if a large commit
has been published and is still pending, a new protected haul has all of its records judged again.

**An HTTP list was written twice,** to one temporary file as lines and to a second as JSON. It now takes one pass. The feed of 200,000 changes, 149 MB, cost
the serving peer 2.3, 1.7, 1.8 and 2.7, 1.8, 1.6 s before, and 1.7, 1.3, 1.5 and 1.8, 1.3, 1.4 after. The bytes are the same. `diff`, `conflicts` and `pending` share it.

## What is left
- **The revert of a revert takes 23 to 41 s for 200,000 records,** where the first takes 4. Records with undone rows take the merge rule's general path, whose
  survey makes ten maps for each, and the command applies its edits several times. That rule was left alone.
- `log` decodes and hashes every edit of the commits that it lists, at 2 µs each.
- `sync --dry-run` applies the pending edits, to weigh the refresh of a kept area.
- `flaws` makes each record's JSON, and parses that again. OBIS's Parquet also goes by way of JSON, and has each field twice.
