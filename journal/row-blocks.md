# From an upload to the leaves: a third cheaper, where half to two thirds was wanted

## The problem
Two survey calls of 100,000 edits cost six stations of one thread 8.5 s of CPU until the root. Of that, 3.3 s went on rows: 1.0 to pack
them for other stations, 0.5 to unpack them, 0.8 to decode and check the edits, and 1.0 to merge, derive, sort and sum.
The aim was to make this two to three times cheaper, with no more bytes. On the test machines a byte between stations costs 45 to 60 ns,
so a row's 70 bytes cost more there than its codec does.

All figures are from a shared machine that was 70 to 99% busy. Compare those in one row, which were taken together, and allow 15%.

## The result
Milliseconds of `perf` samples on all stations, before / after. Each pair is one run of the two builds at the same time.

| `portcall --case` | Pack | Unpack and take in | Decode | Check, sort | Merge, derive, sort | Index rows | All | Gain |
|---|---|---|---|---|---|---|---|---|
| `quick --boats 3 --edits 200000` | 2520 / 2006 | 1834 / 716 | 1473 / 1470 | 797 / 578 | 2571 / 1345 | 687 / 526 | 9882 / 6641 | 1.5 |
| `quick --stations 26 --boats 3` | 1826 / 1429 | 1101 / 571 | 809 / 736 | 405 / 275 | 946 / 630 | 296 / 241 | 5383 / 3882 | 1.4 |
| `quick,scattered` | 1034 / 738 | 484 / 261 | 389 / 357 | 144 / 129 | 656 / 544 | 251 / 175 | 2958 / 2204 | 1.3 |
| `quick,large` | 74 / 62 | 68 / 62 | 75 / 69 | 24 / 28 | 12 / 8 | 8 / 8 | 261 / 237 | 1.1 |

A station's peak memory fell in each: from 583, 418, 471 and 259 MiB to 485, 389, 308 and 241.
On plain `quick`, in three runs of each in turn, all the stations' CPU went from 8.5 s (8.2-8.9) to 7.5 (6.5-8.3), and until the root from 5.2 (4.8-5.4)
to 4.9 (3.9-5.0). The bytes between them stayed at 215 MB.

## Each change by itself
| Change | Measured on | Before | After |
|---|---|---|---|
| Blocks use the leaves' packed columns | ns to pack + unpack a row, and its bytes: survey | 1012 + 341; 67.9 | 837 + 199; 65.9 |
| Blocks of 1 MiB of rows, not 384 KiB | The same | 837 + 199; 65.9 | 823 + 186; 64.1 |
| Both | Scattered | 1024 + 368; 79.3 | 906 + 209; 77.0 |
| | North Sea benthos | 1203 + 416; 23.1 | 1324 + 342; 21.7 |
| | Argos tracking | 648 + 229; 32.9 | 551 + 120; 33.6 |
| Pulled blocks stay packed until they are applied | ms to take in and read the rows of `quick` | 719 | 588 |
| Keys lie in dense pages, and readers touch rows ahead | ns an edit to sort and read: edits; derived rows | 407; 1660 | 323; 1491 |
| A deriver remembers the last place and date, and writes keys by words | ns an edit: survey; scattered | 810; 1103 | 528; 815 |
| The merge rule's table isn't copied for each cell | The same | 527; 883 | 385; 770 |
| The decoder fills constant columns and digits directly | The same | 2127; 2187 | 1785; 2138 |

The decoder's gain is within the noise. Streams also share their buffers for messages, which was not measured by itself.

Pieces at first cost large records 7 to 23% more bytes. Most of their values are the first of a piece, and stayed as text, which zstd left alone as it has no repeats.
With a Huffman code on such text, rows of 20 KB take 1% fewer bytes than before, and rows of 100 KB 7% fewer, for 1.7 and 3.3 times the codec's CPU. Rows of 2 KB
still take 2.6% more. On `quick,large` the stations then sent 191 MB (180-206) against 201 (185-205), in no more CPU.

With more than two workers, blocks are still unpacked as they come. Each worker would otherwise unpack nearly all of them for itself.

## A pair of stations among 250
The model charges 3.5 ms for each pair and stage, and standing streams were meant to cut that to 0.5. But a whole HTTP/2 request costs
0.06 ms for both ends (`BenchmarkCall`), so they were not built. Nor would they save the round trip, as only the caller knows its spans.
The cost lay elsewhere. Here one holder serves 250 callers, each with about 140 spans, without a link:

| For one pair, before / after | Survey, 939 rows | Scattered, 1,068 rows |
|---|---|---|
| The request, KB | 16.9 / 4.9 | 18.0 / 8.6 |
| The rows, KB | 65.0 / 63.3 | 88.1 / 88.3 |
| The holder's CPU, ms | 2.3 / 1.4 | 2.7 / 2.2 |
| The same, if it also holds a call's edits | 3.6 / 1.4 | 4.9 / 2.1 |

The spans were a quarter of the rows that they asked for, so a job packs them, once. A station that held a call had spilled its derived rows,
and read a block of the file for each span, so stations keep up to four fifths of the sorter's budget resident, not half.
About 0.8 ms of the 1.4 is packing the rows, so what a pair adds is near 0.6.

## What failed
- **A codec of its own** ([the patch](trials/rows-by-model.patch), on `8b7c642d`). A row copied groups of fields from a model row, cells were compared by
  fingerprint, and Huffman codes replaced most of zstd. I expected three times the speed. Alone it took 697 + 362 ns a row against 999 + 355, with 2% fewer bytes on survey
  rows and up to 33% on the North Sea's. On stations it lost: 901 + 617 ms against 993 + 356. Read a row at a time between the builder's work, it took 783 ms to unpack.
- **Cheaper compression.** S2 and a Huffman code in place of zstd save 145 ns a survey row, and add 2.8 bytes, which cost as much. On the North Sea's rows they add 17%.
  zstd's next level saves 1.2 bytes for 210 ns. Blocks of 2 MiB save 1.4%.
- **Huge pages for the heap.** Page faults took 3.8 s in place of 1.4.
- **Profile-guided compilation.** 2% in all, which is within the noise, for four minutes of CPU in a cold build.
- **Timer slack of 1 ms** took Go's monitor thread from 850 ms to 360, or 3% of all CPU. It was left out, as that thread also hands a processor on when a read
  blocks, so a station of one thread would stop overlapping reads of a cold disk. That cost was reasoned, not measured.

Deriving keys at the receiver was not built. It would take about 250 ns a row, to save some 6 bytes in a third of them (both estimates).

## Tests that changed
The helpers of `test/attack` that forge a block of rows or a request for them (`blockOf`, `rowsRequest`) make the new forms. No assertion changed.
A block without rows is refused, so the case of endless empty blocks tests that refusal.

## What bounds it
A survey row has 30 to 35 bytes of random digits, so its 64 bytes can't be halved. Packing is nearly a third of what is left, shared between columns and zstd.
Decoding edits is a fifth, in an arithmetic coder whose format is fixed. Nothing else is over a twentieth. A link costs 1.2 to 1.6 ms a MiB for both ends
(`BenchmarkBulk`). Larger HTTP/2 frames might save a fifth of that, but each of a thousand connections keeps buffers of their size.
