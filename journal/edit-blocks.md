# Edit blocks: columns and arithmetic coding

## Problem
A boat uploads 200,000 edits at 10 Mbit/s, so each byte an edit costs 0.16 s a call. The yardstick is `zstd -3` of the
edits file: about 80 bytes an edit, or 13 s. Encoding happens at commit time and can be slow. Decoding is station CPU,
where a microsecond an edit is 0.2 s a call.

## Data
- **survey**, **scattered**: `go run ./tools/gen edits --profile P --records 20000000 --voyage 3`, 200,000 edits.
- **observer**, **sensor**, **museum**, **payload**: 50,000 edits each from `internal/editblock/logbook_test.go`, built
  unlike the generator: UUIDs, prose, unrounded floats, nested values, optional fields, shuffled rows, large random values.
- Four published data sets, one put a row with its event's fields joined in and numbers unquoted: **argos** (British
  Antarctic Survey's Argos tracks, 53,176), **nsbs** (North Sea Benthos Survey, 16,846), **hakai** (Hakai's seagrass
  transects, 3,659) and **edna** (NOAA's GU1901, 916). They are not in the repository.

```
go test ./internal/editblock -run xxx -bench Files -benchtime 1x [-edits 'GLOB'] [-columns] \
    [-id-order] [-block-bytes N] [-block-edits N] [-keep FOLDER]
```

Without `-edits` it runs on the logbooks. `-columns` prints each column's plan and cost.

## Steps
Bytes an edit, in blocks of 4 MiB.

| | JSON | `zstd -3` | 1. rows | 2. columns | 3. respell | 4. words | 5. now | of `zstd -3` | id order |
|---|---|---|---|---|---|---|---|---|---|
| survey | 554 | 76.9 | 78.9 | 41.60 | 41.61 | 41.45 | **41.45** | 54% | 40.95 |
| scattered | 452 | 86.7 | 86.2 | 49.59 | 49.63 | 49.46 | **49.46** | 57% | 51.01 |
| observer | 361 | 67.6 | 59.2 | | 25.02 | 24.67 | **24.67** | 37% | 26.65 |
| sensor | 446 | 69.5 | 66.8 | | 24.12 | 24.07 | **24.07** | 35% | 26.88 |
| museum | 368 | 54.0 | 51.6 | | 20.68 | 18.17 | **18.17** | 34% | 16.69 |
| payload | 841 | 482 | 493 | | 440 | 440 | **440** | 91% | 440 |
| argos | 487 | 36.4 | 33.4 | 14.17 | 13.71 | 13.71 | **13.87** | 38% | 14.29 |
| nsbs | 565 | 13.3 | 13.9 | 1.89 | 1.88 | 1.85 | **1.85** | 14% | 2.41 |
| hakai | 1,189 | 22.4 | 20.5 | 4.25 | 3.93 | 3.95 | **3.95** | 18% | 2.99 |
| edna | 1,546 | 49.7 | 57.8 | 26.12 | 26.12 | 25.83 | **25.86** | 52% | 25.90 |

1. zstd of the canonical edits. They are about half the size of the JSON, and compress to no less. This is the fallback:
   every block is also compressed this way, and the smaller is kept.
2. A column for each field, through an adaptive arithmetic coder. A cell is guessed from a parent column, or is a recent
   value, or an earlier one picked by frequency, or new. A new value is a template filled with numbers and times (as
   differences), random digits (at their exact bits) and words copied from a source column. The encoder finds parents,
   sources and alphabets from the data; it knows no field by name. Its parts were not measured one by one.
3. Any column may spell a repeated value again instead of naming it, parents included: a year is cheaper copied from
   the date. More alphabets.
4. Prose is split into words and gaps with single spaces implied, so that `cod ` and `cod.` are one word.
5. Trials sample a column throughout and not only its start, and shrink with the block. This is for safety and speed; it
   lost 1% on argos.

Steps 2 to 4 were not all committed apart; the command repeats the last three columns and, as `rows-B/edit`, step 1.

Of survey's 41.5 bytes, 31 are random digits that nothing can shrink, and about 4.5 are names of taxa and what follows
from them. All else together is about 6.

## File order against id order
The guess was that sorting by id would ruin the compression of random ids. It costs less than feared: 3% for scattered
and 8-12% for observer and sensor, as sorted ids share leading digits and so win back part of what the other columns lose.
Where the file has no useful order (museum, hakai), sorting gains 8-24%. Blocks keep file order, which needs no sort
aboard. These figures sort the whole file; sorting within each block, where that is smaller, has not been tried.

## Block size and time
Times are from a busy shared machine, and vary by a fifth.

| survey, a block of | rows, B/edit | B/edit | encode, µs/edit | decode, µs/edit |
|---|---|---|---|---|
| 8 MiB | 78.7 | 40.5 | 14 | 3.1 |
| 4 MiB | 78.9 | 41.5 | 14 | 3.0 |
| 1 MiB | 80.4 | 43.9 | 21 | 3.5 |
| 1,000 edits | 83.3 | 47.0 | 26 | 3.5 |
| 100 edits | 93.1 | 58.4 | 54 | 5.9 |
| 16 edits | 115 | 84.6 | 149 | 12 |
| 1 edit | 259 | 259 | 14 | 4.3 |

The last four rows use the file's first 20,000 edits. Under 16 edits, columns aren't tried: for 10 they took 1.6 ms to
save 290 bytes. One-record commits must be gathered into larger blocks to travel.

Encoding misses its aim of 10 µs. About 3 µs is the zstd fallback and 3 µs is decoding the block again to prove that it
reads back; both stay, as a block may be a commit's only copy. Encoding 4 MiB allocates about 65 MB in all, and
decoding it 17 MB.

## Not built
- **A letter-by-letter model for new words.** On one survey block's 89 kB of names, a throwaway estimate gave 29.1 kB for
  an order-2 model, against 37.6 for `zstd -3` and 34.5 for `zstd -19`. That is 0.6 bytes an edit, or 0.1 s of uplink,
  for some 45 more binary decisions an edit at every decode. Coding by words has since won 0.15 of the 0.6.
- **A dictionary shared between blocks.** Each block spells its taxa again, which is most of the gain from 4 to 8 MiB. But
  blocks could no longer be made, resent and decoded independently.
- **Stored states for the downlink.** A table would need one more column, for a state's history. At 50 Mbit/s the
  40 bytes saved are 6 µs of link, for 8 µs or more of encoding on a station; it would pay only on slower links.
