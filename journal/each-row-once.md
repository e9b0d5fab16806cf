# From the upload to the splice: each step once

## The problem
With two sides, a survey call cost the shore 22 s of CPU, and a burst wrote a quarter more than at `d3ab02e9`. About two fifths of that CPU
went on rows and parcels, before any leaf was rewritten or after the root. The aim was to do each of those steps once on each side, and cheaply.

Fleets here are `bench portcall --case burst --boats 4`, with 10 or 12 stations and about a million records, on eight cores of a machine whose load
average was 30 to 100. Each is one run. Allow 15% on seconds: the time of SHA-256, which no change touched, was 3.3 to 3.9 s in them.

## The result
Three alternate runs of each on 32 quiet cores, of `bench portcall --case burst --small 10 --earlier 30`. All answers were right.
The second build has every change here but the last, and none to the builders or the copies.

| | `e0cb0ea1` | `a48e83f2` |
|---|---|---|
| Stations' CPU in all, s | 195, 194, 221 | 156, 177, 163 |
| Until the root | 132, 136, 157 | 104, 128, 105 |
| Written, MB | 5,498, 5,551, 5,207 | 3,919, 4,274, 3,764 |
| Between stations, MB | 1,886, 1,963, 1,946 | 1,944, 1,985, 1,888 |
| Slowest call, s | 25.4, 25.1, 25.8 | 23.7, 25.2, 22.8 |
| Slowest small call, s | 3.3, 3.5, 3.4 | 4.0, 3.6, 3.0 |
| A boat's CPU, s; its download, MB | 2.3, 1.9, 2.1; 13.1 | 1.5, 1.5, 1.7; 12.6 |
| Peak memory, MiB: a station; a boat | 577; 407 to 433 | 576; 502 to 521 |

**Written bytes are about 0.92 of `d3ab02e9`'s 4,260 MB, where 0.8 was wanted,** and bytes between stations have not fallen. A boat's peak rose before the
parcels' codec changed, so we suspect the decoder's pooled memory, which the collector multiplies by five. That was not traced.

## The ledger
Seconds of the stations' profiles for four calls: 1.6 million edits and 6.6 million rows, counting both sides. The last column is what each step took
when it was [timed alone](trials/ledger.md) or in the benchmarks below, done once on each side. It is a roofline for these formats, and not for the hardware.

| Step | At `b71303fa` | After | Alone |
|---|---|---|---|
| Decoding | 5.7 | 4.6 | 3.5 |
| Checking and sorting edits | 2.4 | 2.4 | 1.6 |
| Spilling rows, and reading them back | 3.0 | 0 | 0 |
| Packing rows: columns; compression | 4.4; 4.3 | 3.1; 1.8 | 2.8; 1.4 |
| Reading rows in order, for that | 1.2 | 1.2 | 0.9 |
| Unpacking them | 2.7 | 2.9 | 1.8 |
| Merging, deriving, sorting, sums | 7.9 | 8.7 | 4.0 |
| Coding parcels | 4.5 | 3.8 | 2.0 |
| Packing whole leaves, which shares the packer | 9.1 | 6.4 | |
| **The stations in all** | **88.7** | **71.4** | |

## Each change by itself
The first five are from [the trial](trials/faster-calls.md), whose entries on [steps](cheaper-steps.md) and [the codec](codec-habits.md) have their designs.

| Change | Measured on | Before | After |
|---|---|---|---|
| Cells are listed without branches | A fleet, s: rows; whole leaves | 4.4; 9.1 | 2.9; 7.4 |
| The sort's cache misses overlap | `BenchmarkSort/50000`, ns a row, three pairs | 456 to 559 | 397 to 422 |
| Edits are decoded in memory that is used again | `BenchmarkFiles`, the best of three, ns an edit: observer; sensor | 2,650; 3,460 | 2,160; 2,580 |
| Blocks of rows use S2 and a Huffman code | A burst's own blocks, ns a row; bytes | 840 to 1,070; 58 to 69 | 360 to 420; 60 to 71 |
| Parcels are coded by habits | A fleet, s | 4.4 | 3.8 |
| Rows stay in memory while the heap has room | A fleet: MB written; s spilling | 2,208; 3.0 | 1,657; 0 |
| A late custodian doesn't decode a large run | Fleets with three copies, s | 0.9 to 1.4 | 0.1 |
| A conflict's parties are found without spelling its values | `burst,contested`, s | 11.3 | 1.5 |
| A job's reader keeps its place as rows arrive | 125 sources and 40 waits, ns a row | 3,840 | 950 |

The decoder's worst pair showed no gain, and neither did its first fleet. The last row gains 70 ns among five sources, so no small fleet would have shown it.

## Why more was written
It was the derived rows, which spilled. One run of each build, with a counter in the sorter:

| MB for four calls | `d3ab02e9` | `b71303fa` | After |
|---|---|---|---|
| Spilled edits | 52 | 44 | 0 |
| Spilled derived rows | 55 | 438 | 0 |
| All else: nodes, copies, runs and the chunk index | 1,621 | 1,694 | 1,657 |

So spills are 375 MB of the 448 that were added. With two sides twice as many stations hold a call's edits, and each job derives twice as much. Stand-ins were the
other guess, and can be no more than the rest. What is still written is the leaves and their copies.

A call's sorted edits take 85 MB, and the rows that a job derives about 130. The sorter had 160 MiB, of which it kept 32 free for each open writer, even for
one that only took in packed blocks. So it spilled with about 105 MiB in use, while the rest of the process held little.

| Option | Verdict |
|---|---|
| A larger fixed budget | No. The caches and queues have bounds of their own, and a station with a real share has peaked at 661 MiB |
| Keep held rows packed, and forward their blocks as they are | No. Among 250 stations a source has a few dozen rows in each segment, and neighbours have different builders. Nearly every block would be unpacked and packed again |
| Drop edits once they have been served | It doesn't lower the peak, which comes while they are being served |
| **Lend the sorter what the live heap leaves under 410 MiB, and take it back by spilling** | Chosen. The runtime says what is live after each collection. Rows hold no pointers, so collecting took 0.2 s as before |

With seven calls at four stations, rows spill as they did, and the peak was 591 MiB. It was 580 before, and 582 after, in the usual fleet.

## An upload's third and fourth decoding
The taker and one station of the other side must decode it. But a large run is relayed to only two custodians, and any other fetched it later and read it all.

We first relayed it to all of them, with the digests that prove its description. That deleted code, and sent no more bytes. It was taken back on reading
[why two were chosen](the-boats-call.md#unloading-the-station-that-takes-a-call): on small machines each further relay costs the slowest call about a second.
So a late custodian asks two stations to vouch for the description, [as a search does](one-stations-word.md), and reads the run only if they won't.
As with a relay, it then knows the blocks only by their hashes in the signed run.

## Bytes and packets
**These did not fall.** Rows are two fifths of the bytes between stations, and 35 to 44 of a survey row's 58 to 69 bytes are random digits. S2 added three,
and parcels without their parents saved about as much: 864 MB before and after. The rest of the bytes are copies and relays.

A job makes one request of each source in each stage, which is the least. With two sides a pair among 250 stations has about 290 KB of rows, in five blocks,
so all but one packet in forty is full. Its request is 3.5 KB, or 1.2%. Those figures are of made-up rows in one process. Shorter bounds were therefore not built.

## What failed, and what is left
- **Signposts** ([the patch](trials/signposts.patch), on `a48e83f2`). A source seeks once for each segment and sheet, which is a sixth of serving 125 builders. A dense copy of every 16th key
  took 0.53 s of seeking to 0.35, of 2.9 in all. That is too little for 50 lines.
- We expected the trial's decoder to take a third off, as it had on another machine. In fleets it took a tenth to a fifth.
- A row is packed once and unpacked once, and an upload is decoded once on each side. No function of those steps is over 3% of a station's profile.
- Patching a record takes 3 µs, spread over twenty functions of the merge rule. A short way for plain patches might save 1% in all, and would be a second copy of that rule.
- `burst,contested` took 95 s before its parties were cheap and 82 after, with some of the builders' changes too. `burst,hot` took 87, and has nothing of its own in these steps.
  Neither was run at `d3ab02e9`, so the aim of 0.6 is not shown.
- In `burst,contested`, leaves whose records have long histories are packed as columns, declined, and compressed with zstd: 5 s of 92.
- A boat's query takes 1.3 to 1.9 s of its CPU, beside a download of 2 s or more. It was profiled once, and had nothing that stood out.

## Tests that changed
The helper of `test/attack` that forges a block of rows makes the new form. `TestAStreamOfProtocol1IsStillRead` pinned the old codec of `nodebatch`,
which no peer of this protocol sends, and a test of the new one has its place. No assertion changed.
While `Conflicts`, `Values` and `Parties` were rewritten, each call in the random tests of `record`, `revert` and `settle` was compared with the old code's answer.
