# The downlink: leaves as stored, recompressed, or by column

## Problem
A port call ends with a cold query of 200,000 records at 50 Mbit/s, so a byte a record costs 0.16 µs of link, or 32 ms
a call. A station's microsecond a record costs 0.2 CPU-seconds a call. The yardstick D is `zstd -3` of the answer as
NDJSON. The aims were 0.65 D, and 2 µs a record at each end.

## How it was measured
    go run ./tools/downlink [-profile scattered] [-writers 500] [-hot-species -hot-spot] [-payload 2000 -results 30000] \
        [-shapes box,species,time,ids] [-codecs stored,zstd3:2048,fresh:512,columns:512] [FILE...]

This takes an answer of about 200,000 of 20 million generated records, builds its range of the tree, and sends all the
nodes, inner ones too, in the order of a walk. Records that a real query reads and rejects are left out. Times are on one
core, with garbage collection, and the best of five. The machine was shared: the same run took from 2.8 to 6.4 µs to
encode at different moments, so compare times only within a row of the second table, or within the first.

## Options
A box of survey records, from the cell index; D is 96.6 bytes a record. The last column adds link time at 50 Mbit/s to
both ends' CPU for 200,000 records, as if nothing overlapped.

| | batch | B/record | of D | encode µs | decode µs | total s |
|---|---|---|---|---|---|---|
| as stored | a leaf | 126.1 | 1.31 | none, or 1.7 for a delta | 0.7 with its hash | 4.2 |
| zstd 1 | 512 KiB | 103.0 | 1.07 | 1.4 | 0.4 | 3.7 |
| zstd 3 | 128 KiB | 105.4 | 1.09 | 2.7 | 0.3 | 4.0 |
| zstd 3 (first version) | 2 MiB | 98.0 | 1.01 | 2.1 | 0.3 | 3.6 |
| zstd 3 | 8 MiB | 97.2 | 1.01 | 1.9 | 0.3 | 3.6 |
| zstd 7 | 2 MiB | 93.1 | 0.96 | 4.5 | 0.2 | 3.9 |
| zstd 11 | 2 MiB | 91.4 | 0.95 | 16.9 | 0.4 | 6.4 |
| columns, each batch afresh | 512 KiB | 66.1 | 0.68 | 6.5 | 3.8 | 4.2 |
| columns, each batch afresh | 2 MiB | 59.2 | 0.61 | 4.1 | 2.4 | 3.2 |
| columns | 32 KiB | 55.9 | 0.58 | 3.5 | 2.3 | 2.9 |
| columns | 128 KiB | 53.9 | 0.56 | 3.6 | 2.4 | 2.9 |
| **columns (chosen)** | 512 KiB | **53.1** | **0.55** | 3.7 | 2.5 | **2.9** |
| columns | 2 MiB | 52.7 | 0.55 | 3.4 | 2.2 | 2.8 |

Of the 53 bytes, 40 are the generator's random digits. The zstd levels are the Go library's nearest. The first version is
in commit 71114af; zstd of whole chunks remains the path for whatever is not a leaf.

The codec has one column for each field. A cell is the last row's, or the one that the row's species or event had
before, or one from a dictionary, or new. A new one is a template with numbers, coded as differences, or text for zstd.
Dots are a column like any other. An id leaves out the field that it repeats, and the rest of an index key is derived from
the record. The arithmetic coder is that of [edit blocks](edit-blocks.md), but there are no trials: the encoder just
stops what keeps failing.

Dictionaries and odds last for the whole stream. That saves 13 bytes a record over fresh batches of the same size, and
lets batches be small. The price is that a stream is coded on one core, which is still twice as fast as the link, and
that it holds memory: 7 to 15 MiB for both ends together after 200,000 generated records. Each end starts afresh at an
estimated 6 MiB, and drops it all with the stream.

## Other data
Bytes a record, and µs to encode / decode.

| | D | as stored | zstd 3, 2 MiB | columns | of D | zstd 3 µs | columns µs |
|---|---|---|---|---|---|---|---|
| survey, species | 104.5 | 122.4 | 110.2 | 61.1 | 0.59 | 2.8 / 0.4 | 5.5 / 3.8 |
| survey, time | 99.0 | 126.0 | 100.3 | 53.3 | 0.54 | 2.0 / 0.3 | 3.5 / 2.4 |
| survey, documents | 96.4 | 124.7 | 96.7 | 52.9 | 0.55 | 1.9 / 0.2 | 3.2 / 2.2 |
| scattered, cell | 117.7 | 148.8 | 121.2 | 69.5 | 0.59 | 2.3 / 0.4 | 4.0 / 2.7 |
| scattered, species | 123.9 | 140.0 | 126.4 | 77.0 | 0.62 | 2.4 / 0.4 | 5.7 / 3.9 |
| scattered, time | 120.4 | 150.0 | 123.6 | 70.4 | 0.58 | 2.3 / 0.3 | 3.5 / 2.3 |
| scattered, documents | 157.4 | 206.4 | 160.4 | 87.6 | 0.56 | 2.8 / 0.4 | 9.9 / 7.0 |
| 500 writers, a third patched, cell | 96.6 | 137.6 | 102.5 | 58.6 | 0.61 | 4.0 / 0.4 | 7.6 / 4.7 |
| the same, species | 104.5 | 135.4 | 116.1 | 67.9 | 0.65 | 2.5 / 0.3 | 5.2 / 3.5 |
| hot species and spot, cell | 91.7 | 117.6 | 93.3 | 52.6 | 0.57 | 2.1 / 0.3 | 3.3 / 2.1 |
| the same, species | 99.6 | 119.2 | 105.2 | 60.0 | 0.60 | 2.3 / 0.3 | 4.7 / 3.3 |
| 2,000 random bytes a record, cell | 1,617 | 1,721 | 1,645 | 1,560 | 0.96 | 11.2 / 2.5 | 8.3 / 4.9 |
| argos, cell | 31.4 | 51.5 | 38.9 | 15.7 | 0.50 | 1.9 / 0.3 | 4.1 / 2.7 |
| nsbs, cell | 20.6 | 46.7 | 24.0 | 5.8 | 0.28 | 1.1 / 0.5 | 1.9 / 1.3 |
| hakai, cell | 16.3 | 40.1 | 17.3 | 5.8 | 0.36 | 3.4 / 0.2 | 6.9 / 3.8 |
| edna, cell | 57.0 | 145.5 | 59.5 | 31.0 | 0.54 | 10.5 / 0.5 | 8.9 / 4.6 |
| observer, cell | 77.1 | 103.2 | 76.8 | 36.4 | 0.47 | 3.5 / 0.5 | 4.5 / 3.1 |
| sensor, cell | 68.7 | 86.6 | 72.2 | 27.3 | 0.40 | 1.7 / 0.3 | 5.7 / 3.4 |
| museum, cell | 45.2 | 81.6 | 55.4 | 28.5 | 0.63 | 1.9 / 0.3 | 4.0 / 2.2 |

The last seven are the published data sets and the logbooks' puts of [edit-blocks.md](edit-blocks.md), whole. Their other
ranges take 0.26 to 0.68 D. As stored, the published sets take 1.6 to 2.6 D, so most would break a query's budget of 2 D.

## Why columns, and when they lose
On the survey box they save 1.4 s of link over zstd for 0.3 s more of the station and 0.4 s more of the boat, and CPU
overlaps the link. The aim for bytes is met; **the aim of 2 µs is missed**, by about half as much again at best to encode,
and by more where neighbours are unrelated. From the figures above, one station core feeds about 2.3 boats at full speed,
and beyond about 5 boats a core, frames as stored would finish sooner. Stations didn't switch by load, as that would give up
the byte budget on real data; they now do [where a sample shows that it doesn't](herd.md). Where the records are small, as in the published sets, the link time saved over zstd about
equals the CPU added, and the gain is in bytes alone.

## Wrong guesses, and what was not built
- The first version took 7.8 µs where zstd took 4.4, and the largest costs were cache misses, not arithmetic. Keeping all
  that one species implies together, and not looking up values that never recur, took a fifth off. It cost argos up
  to 1.2 bytes a record.
- A short cut in the coder for questions that always have one answer, and trying the implied value before the last one,
  made no difference that could be measured. Both were dropped.
- Leaving out the hashes of children in the same batch would save at most 1 byte a record (32 for each leaf of 32), and
  batches are now hardly larger than one inner node's leaves.
- The codec of edit blocks takes 14 µs to encode, more than the link time that it could save.
