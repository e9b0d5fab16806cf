# Index layout: place and time take turns

## The problem
A query may download twice its compressed answer plus 1 MB, and boxes, with or without a time window, matter most.
Entries carry their records, so the cost is records read for each one returned. The same key order decides how many
leaves a boat's edits rewrite. The starting design was (fine cell, time, id) and its kin, and the first version had
cells of 2^17 and 2^22 microdegrees.

## How it was measured
    go test ./internal/index -run '^$' -bench Layouts -benchtime 1x -records 6000000 -layouts 'c17 d0 t,n c22 d0 t'

This cuts the keys of 6 million generated records into leaves of mean 32, and runs the real selectors over them: 20
queries of each kind, each centred on a random record and answered from the best of the three indexes. It then counts the
leaves that one voyage of 200,000 edits touches or adds. Nothing is stored, and inner nodes and compression are left
out. The budget is taken as 2 × results + 16,000 records, which assumes 60 compressed bytes a record.

A layout is written as its parts: `n` name, `cN` cell down to 2^N microdegrees, `dN` period down to 2^N days, `t` tick.
So as not to fit one generator, the same records were also bent:

| Data | Flags | Stands for |
|---|---|---|
| plain | | hauls of 32 records along tracks, on busy and quiet grounds, over 60 years |
| scattered | `-profile scattered` | the same places; random ids, and corrections all over |
| dense | `-fold 22` | all in one 4° square: a busy ground in an atlas of hundreds of millions |
| loose | `-fold 24 -loose` | a 17° square in which every record has its own place and time |
| recent | `-fold 24 -loose -years 2` | the same, within two years, which the voyage shares |

Cells below are *records read for each returned / the worst query's share of its budget*; bold is over budget. "box 2k"
is a box grown to 2,000 results, "box+10y" to 200,000 and "box+year" to 30,000. Each row changes one index and keeps the
other two as chosen.

## Cell index
| Layout | plain: box+10y | dense: box 2k | dense: box 200k | loose: box+10y | loose: box+year | recent: box+year | loose: rewritten |
|---|---|---|---|---|---|---|---|
| `c15 d0 t` | **1.76 / 102%** | 2.06 / 35% | 1.08 / 54% | **2.97 / 220%** | **2.07 / 141%** | **2.19 / 102%** | 32,451 |
| `c17 d0 t` (first) | 1.61 / 93% | **6.85 / 134%** | 1.36 / 78% | **1.53 / 107%** | **2.05 / 123%** | 1.44 / 68% | 14,490 |
| `c19 d0 t` | 1.18 / 65% | **59.95 / 975%** | **2.73 / 203%** | 1.17 / 63% | 1.41 / 72% | 1.67 / 85% | 10,468 |
| `c19 d8 c15 d0 t` | 1.21 / 65% | 4.47 / 73% | 1.20 / 62% | 1.17 / 58% | 1.77 / 98% | 1.72 / 86% | 10,819 |
| `c21 d9 c15 d0 t` | 1.13 / 58% | 3.75 / 60% | 1.17 / 59% | 1.21 / 64% | 1.79 / 99% | **1.89 / 102%** | 11,336 |
| `c21 d8 c15 d0 t` (chosen) | 1.11 / 58% | 4.78 / 73% | 1.20 / 62% | 1.15 / 58% | 1.64 / 98% | 1.71 / 86% | 10,505 |

No single cell size works. Large cells overhang a small box on a busy ground; small cells hold less than a leaf for a
year, so a window can skip nothing. Putting a season of 256 days between a 2° cell and a 0.03° cell gets most of both,
and a boat's new records land in a fresh run instead of at the end of every small cell. The price is that a plain box
reads one run for each season: a small one on loose data reads 4.33 records for each instead of 2.13, inside the 1 MB.

## Species index
| Layout | plain: sp+4° | plain: sp+year | dense: sp+1° | loose: sp+4° | plain: rewritten | dense: rewritten |
|---|---|---|---|---|---|---|
| `n d0 t` | **30.93 / 558%** | 1.26 / 13% | **22.16 / 613%** | **14.17 / 489%** | 49,604 | 49,604 |
| `n c20 d0 t` | 1.35 / 22% | **29.91 / 384%** | 2.45 / 65% | 1.77 / 56% | 24,264 | 64,684 |
| `n c22 d0 t` (first) | 3.11 / 55% | **14.66 / 154%** | **22.02 / 613%** | **3.87 / 132%** | 24,290 | 49,842 |
| `n c22 d8 c18 d0 t` | 2.07 / 34% | **15.60 / 168%** | 3.01 / 52% | 2.27 / 70% | 24,268 | 50,296 |
| `n c24 d8 c18 d0 t` (chosen) | 2.51 / 34% | 8.15 / 65% | 3.12 / 52% | 2.56 / 68% | 24,462 | 50,296 |

The same shape wins, with larger cells, as one species is sparse. Only the chosen one kept both a box and a year in budget.

## Time index
| Layout | plain: box+year | recent: 4°+month | recent: day | recent: hour | plain: rewritten | recent: rewritten |
|---|---|---|---|---|---|---|
| `d0 t` | **1.74 / 104%** | **8.41 / 519%** | 1.00 / 25% | 1.12 / 2% | 11,507 | 98,316 |
| `d0 c21 t` | 1.34 / 64% | 2.42 / 97% | 1.48 / 39% | 8.62 / 20% | 9,157 | 43,154 |
| `d2 c18 d0 t` | 1.13 / 49% | 1.55 / 56% | **4.54 / 198%** | **91.09 / 196%** | 8,312 | 29,631 |
| `d0 c17 t` (first, and chosen) | 1.32 / 64% | 1.79 / 66% | 2.00 / 51% | 23.20 / 50% | 9,185 | 35,277 |

Pure time order is best for an hour, but no help to a box, and it interleaves boats that were at sea together.
Four-day periods suit boxes, but put a day's query over budget on busy data.

## The chosen layouts together
| Query | plain | dense | loose | recent |
|---|---|---|---|---|
| box 2k | 1.43 / 20% | 4.78 / 73% | 4.33 / 75% | 1.88 / 23% |
| box 20k | 1.08 / 44% | 1.78 / 72% | 1.72 / 78% | 1.23 / 47% |
| box 200k | 1.01 / 50% | 1.20 / 62% | 1.19 / 60% | 1.07 / 52% |
| box+10y | 1.11 / 58% | 1.14 / 58% | 1.15 / 58% | 1.07 / 52% |
| box+year | 1.32 / 64% | 1.29 / 67% | 1.64 / 98% | 1.71 / 86% |
| 1°+year | 1.09 / 18% | 1.47 / 69% | 1.69 / 23% | 1.78 / 68% |
| 4°+month | 1.18 / 20% | 1.16 / 39% | 4.70 / 33% | 1.79 / 66% |
| species | 1.00 / 48% | 1.00 / 48% | 1.00 / 48% | 1.00 / 48% |
| sp+1° | 15.92 / 8% | 3.12 / 52% | 29.01 / 34% | 7.10 / 10% |
| sp+4° | 2.51 / 34% | 1.17 / 53% | 2.56 / 68% | 1.46 / 43% |
| sp+year | 8.15 / 65% | 2.47 / 28% | 1.85 / 21% | 1.62 / 75% |
| day | 1.56 / 7% | 1.57 / 8% | 2.10 / 6% | 2.00 / 51% |
| hour | 3.88 / 9% | 3.91 / 9% | 24.85 / 4% | 23.20 / 50% |

| Leaves rewritten | plain | scattered | dense | loose | recent |
|---|---|---|---|---|---|
| species | 24,462 | 97,176 | 50,296 | 51,740 | 60,953 |
| cell | 8,021 | 85,402 | 9,437 | 10,505 | 28,440 |
| time | 9,185 | 85,695 | 9,397 | 21,979 | 35,277 |

Large ratios belong to answers of a few dozen records, for which a few leaves are much.

## Limits and wrong guesses
- A window of under a day reads that whole day unless records come in hauls. In an atlas with more than about 16,000
  such records a day, an hour's query goes over budget. Denser data than "dense" will do the same to small boxes.
- Scattered corrections rewrite 81,000 to 98,000 leaves of each index whatever the layout.
- We expected to tune two cell sizes and keep the key order. Every cell size failed on one data set or another.
- The first runs ranked layouts by the mean of each query's ratio. Tiny answers swamped it, and hid which queries broke
  the budget.

## Skip-scanning
A selector doesn't list key ranges: a box and a window would make one for every cell and season. Given a subtree's span,
it works out the least key that could match at or after the span's start, part by part, going down the Hilbert curve
for places. That is exact on keys, keeps no state, and lets the benchmark try a layout by changing a table.
