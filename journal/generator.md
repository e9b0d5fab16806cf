# The generator, and checking answers without storing them

## The problem
Benchmarks need hundreds of millions of records that no machine holds, edits that are valid offline, and the exact answer to
any query at a root that holds an unknown subset of other boats' commits.

## The design
A record is a pure function of the seed and its serial number (`tools/internal/survey`). It is a small struct until it is
printed, so the model (`tools/internal/oracle`) finds an answer by scanning hauls, and remembers only edits.

| | survey | scattered | Repeat with |
|---|---|---|---|
| Bytes of JSON a record | 672 | 669 | `gen records --profile P \| wc -c` |
| `zstd -3` ratio | 7.2 | 5.9 | `gen records --profile P \| zstd -3 \| wc -c` |
| 200,000 edits: JSON, and U | 111 MB, 15.5 MB | 90 MB, 17.4 MB | `gen edits --profile P --records 20000000` |

One core prints 1.5 million records a second (`go test ./tools/internal/survey -run '^$' -bench .`).

The first records compressed 10.2x, too kindly. A 32-character media reference took the place of the institution code. With
the sample id, about 40 bytes of each record are now random, which no encoding can save; real surveys often have less.

## Choices
- **Scattered boats keep id ranges.** Patches and deletes need their records aboard. A wide area would cluster the corrections
  in the cell index; eight ranges of random ids spread them over all three indexes. The ranges hold four times the records
  corrected, so those edits do share document leaves. Half of a scattered boat's edits are new records, with ids anywhere.
- **Boats of one wave correct different records**, unless `--contested`. Otherwise the value shown would depend on commit
  times that the model can't know. Contested boats commit in turn, which fixes that order.
- **Marker records** open and close each boat's edits, so one query tells whose commits a root holds. If a root holds part of a
  run of one-record commits, a binary search finds how much.
