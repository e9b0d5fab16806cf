# Rows by guides: a fifth fewer bytes, and no gain

*This describes [a trial](trials/rows-by-guides.patch), on `167a8296`. It ran on 100 real stations, and was taken back.*

## The problem
In a burst on 100 one-core stations, a station pulls 700,000 rows and serves as many. A byte costs [65 ns at each end](what-a-packet-costs.md),
so moving a row took 9 µs, and coding it 1.3. [Earlier codecs](row-blocks.md#what-failed) were judged where bytes were cheaper.

These are a job's real rows, cut up as for 46 pullers, in blocks of 780 KB. The last column is zstd's best level over a whole pull.

| Bytes a row | Steps and text | Digits | Random letters | All | At best by zstd |
|---|---|---|---|---|---|
| Cell or time index | 23.5 | 6.8 | 30 | 60.3 | 54.1 |
| Species index | 29.8 | 18.2 | 30.6 | 78.6 | 71.6 |
| All three | 25.8 | 10.8 | 30.2 | 66.8 | 59.6 |

One row in 17 is a removal, which has only its key. A piece of 250 rows spells a taxon again that the piece before had, and neighbours in the species index are seldom of one cruise.

## What was built
A block has one dictionary for each column. A row takes each field from one of two earlier rows: the one whose id starts most like its own, or the last with its first field.
What it does for eight columns is one symbol. Numbers and dates keep only their digits. Text goes to zstd, and the rest to Huffman codes. It is 1,000 lines, in plain Go.

| Bytes a row | The product | By guides, with S2 | With zstd, as it ran |
|---|---|---|---|
| Survey: indexes; edits | 66.9; 63.5 | 56.8; 55.1 | 55.3; not measured |
| The same indexes in blocks of 256 KB, as among 250 | 68.5 | 59.4 | |
| Scattered: indexes | 79.0 | 67.8 | |
| Argos tracking | 33.4 | 19.6 | |
| North Sea benthos | 25.4 | 17.3 | 15.6 |
| NOAA eDNA | 62.9 | 48.7 | 46.0 |
| Hakai seagrass | 9.6 | 11.2 | 11.0 |

Keeping only digits gave 2 of those bytes, and 3.5 in the species index. In a fleet of eight, the bytes until the root fell from 329 MB to 277.

## What it cost
About 13 bytes a row are worth 1.7 µs. Packing and unpacking took this much longer than the product's:

| Where | µs a row |
|---|---|
| Alone, with the best of three for each block | 0.6 |
| In that fleet of eight, on a busy machine | 1.0 |
| On four real stations, in two bursts, taking them to have the mean rows | 1.2 and 2.0 |
| On those, in a load of 40 million records | 2.2 |

Stages of one size took as long as before. In the load, the median job of the largest epoch's indexes took 21.4 s before, and 22.0 after. In a burst it took 10.6 and 10.1, the second with 5% fewer rows.
Those builds differed in much else too. **So it is even at best there, and a loss of a tenth of a station's CPU wherever bytes are cheap.**

**The wrong guess** was that a benchmark's times would hold. The product's loops are vectors and hardly branch, and these branch at each of 22 cells.
We suppose that they suffer more from sharing a core with the network, but had no counters to show it. No line had over a twentieth of the time, and tuning the inner loop gained 3%.

## Smaller steps, which were not taken
| On today's blocks | Saves, bytes | Costs, ns alone |
|---|---|---|
| zstd's fastest level in place of S2 | 2.6 | 170 |
| Its default level | 4.0 | 270 |
| A Huffman code on pairs of digits | 1.0 | Not timed |
| The keys' text apart from the fields' | 0.3 | Not timed |
| Blocks of 4 MiB | 1.0 | Nothing, but a job starts later |

The first two are even once their times are doubled, as above. The others would gain about 0.1 s of a station's 25.

## What might still pay
These are estimates. Listing cells with the product's vector loop, and spelling each column's new ones together, might halve the added time, and gain 0.5 s of a burst.
Whole leaves in copies take about 80 bytes a row, and would take 55. But each receiver would have to pack them again, which costs two thirds of that gain or more.
