# The CPU of a cold query

## Problem
In the herd five boats share a core, and each used 3.6 s of it for a query of 200,000 records ([the run on 100 machines](earlier-figures.md#100-machines-before-epochs); not one of the runs here).
The target is 1.5 s, or 0.42 of that. On the machine used here the same build takes only 1.5 to 2.2 s, so **ratios say more than seconds**.

**The result is 0.6 to 0.8 of the old cost, so the target is probably missed on the herd's machines**, where that would be 2.2 to 2.9 s. It was not run there.
Here most queries now take 1.2 to 1.4 s. What bounds it is the column codec; see [what is left](#what-is-left).

## How it was measured
One station and a new boat on loopback, each with `GOMAXPROCS=1`. The answer goes to a file. A boat's CPU is that of its serving peer plus that of
the `query` command. `a6994b8` and the new build ran alternately, and their answers had the same checksums. The machine was shared, at a load of 30 to 60 on 32 cores,
and the same run varied by a fifth. "Published" is the published data sets of [edit-blocks.md](edit-blocks.md), 74,597 records, copied 11 times with other ids, years and longitudes.
"Random" is `--payload 400`, whose records compress badly.

A survey query of 1.5 s was: decoding columns 0.56 s, the command 0.25 (0.5 in most runs, nearly all in the kernel), compressing leaves for the store 0.19,
matching and writing JSON 0.14, hashing 0.09, and reading leaves back from the store 0.07. Syncing the disk cost next to nothing.

## What was changed
1. **The command holds records as they are stored, and writes the JSON as it prints.** It must hold the answer until that is whole. As NDJSON, 133 MB went through the socket
   and into fresh memory, and page faults were the cost. `Query.Packed` is about three fifths of that. `--stream` and `--fields` still pass NDJSON.
2. **A fetch gives way to its walk.** While Go has other work on its one core, it looks for ready sockets only every 10 ms. So the walk, which writes to the command's socket, fell behind
   the fetch, the 16 MiB that may wait for it filled, and later leaves were read back and hashed again. The fetch now pauses when it is 1 MiB ahead, for at most 20 ms.
   Waiting without a limit would let a paused reader stall the link. This saves about a twentieth of the CPU, and half of the peer's memory, when the core and not the link is the limit.
3. **The codec makes the same bytes with less work.** With both builds sharing one core, encoding took 14 to 25% less and decoding 6 to 12% less, on survey, scattered and published records.
   Edit blocks share the coder, and gained nothing that could be measured.

| Data, query | Records | Boat's CPU before, s | After | Station's CPU before, s | After | Peak MiB, peer + command, before | After |
|---|---|---|---|---|---|---|---|
| survey, box | 198,976 | 1.90, 1.66, 1.86 | 1.43, 1.38, 1.18 | 1.13, 1.23, 1.18 | 1.10, 1.01, 0.77 | 186 + 160 | 86 + 103 |
| survey, time | 198,134 | 1.58, 1.48, 1.86 | 1.20, 1.22, 1.32 | 1.07, 0.99, 1.18 | 0.89, 0.84, 1.03 | 179 + 160 | 93 + 103 |
| `--hot-species`, species | 214,562 | 1.76, 1.67, 1.69 | 1.20, 1.23, 1.17 | 1.04, 0.98, 1.05 | 0.84, 0.91, 1.08 | 187 + 169 | 78 + 108 |
| scattered, box | 198,976 | 1.91, 1.77, 2.12 | 1.29, 1.34, 1.27 | 1.10, 1.15, 1.10 | 1.07, 1.04, 1.08 | 157 + 160 | 97 + 102 |
| scattered, time | 198,134 | 1.77, 1.60, 1.82 | 1.33, 1.41, 1.38 | 1.11, 1.13, 1.16 | 1.01, 1.11, 1.10 | 148 + 159 | 87 + 102 |
| published, box | 148,236 | 1.26, 1.30, 1.27 | 0.98, 1.03, 0.97 | 0.68, 0.95, 0.86 | 0.73, 0.79, 0.73 | 112 + 102 | 65 + 70 |
| published, species | 211,321 | 1.68, 1.52, 1.53 | 1.22, 1.22, 1.13 | 1.13, 1.15, 1.11 | 0.98, 1.00, 0.86 | 125 + 132 | 68 + 85 |
| published, time | 211,898 | 1.74, 1.72, 1.83 | 1.33, 1.26, 1.15 | 1.00, 1.07, 0.85 | 0.91, 0.68, 0.71 | 159 + 159 | 76 + 111 |
| random, box | 199,712 | 2.77, 2.76, 2.81 | 2.09, 2.05, 2.08 | 1.73, 1.34, 1.66 | 1.66, 1.33, 1.41 | 251 + 192 | 250 + 180 |
| random, time | 200,028 | 2.66, 2.76, 2.95 | 2.09, 2.18, 2.20 | 1.40, 1.42, 1.47 | 1.43, 1.46, 1.53 | 250 + 192 | 251 + 180 |

In a later series the new build took 1.54, 1.24 and 1.36 s for "survey, time", and 1.64, 1.32 and 1.40 for "published, time".
Bytes down are the same, except that a quicker station sends fewer [parcels as stored](herd.md): 14.8 to 16.1 MB on scattered records, against 15.7 to 18.6.
That also hides part of the station's gain there. On random records the station gained nothing that could be measured.

Five boats pinned to one core, all asking at once for the same time window:

| | CPU of each before, s | After | Until the last ends, before, s | After |
|---|---|---|---|---|
| survey | 1.86, 2.21, 2.05 | 1.05, 1.29, 1.45 | 9.4, 11.1, 10.3 | 5.3, 6.5, 7.3 |
| published | 1.62, 1.28, 1.61 | 0.97, 0.96, 1.31 | 8.1, 6.4, 8.1 | 4.9, 4.8, 6.6 |

With `GOMAXPROCS=4` a lone survey query ended after 1.19, 1.09 and 1.10 s, against 1.38, 1.05 and 1.41. Behind a 50 Mbit/s link the old walk kept up anyway, and
one `portcall` run of each build showed no gain in the peer: 1.57 s against 1.53 for the whole call. That tool doesn't count the command.

## Handing in 200,000 edits
There was nothing to remove. The blocks are coded when they are committed, at sea, and `sync` only reads and sends them. It cost the boat 0.12 to 0.23 s for survey edits,
0.21 to 0.28 for scattered ones and 0.05 to 0.12 for published records, over both builds. The commit took 3.5 s, which is not on the port call's clock.

## What is left
About half of the peer's time is decoding columns, a sixth is compressing for the store, and hashing is a twentieth. Two throwaway builds show what going without would give, for the time query:

| | Boat's CPU, s | Station's CPU, s | Down, MB | On the boat's disk, MB |
|---|---|---|---|---|
| survey | 1.54, 1.24, 1.36 | 1.06, 1.02, 1.22 | 11.4 | 25 |
| leaves stored uncompressed | 1.06, 1.38, 1.12 | 1.02, 0.92, 0.83 | 11.4 | 70 |
| every parcel sent as stored | 0.82, 0.65, 0.61 | 0.18, 0.16, 0.17 | 25.1 | 25 |
| published | 1.64, 1.32, 1.40 | 0.92, 0.95, 0.93 | 2.7 | 11 |
| leaves stored uncompressed | 1.31, 1.28, 1.33 | 0.70, 1.08, 0.98 | 2.7 | 84 |
| every parcel sent as stored | 0.67, 0.73, 0.72 | 0.08, 0.10, 0.12 | 10.7 | 11 |

Only sending parcels as stored meets the ratio, and it takes five sixths or more off the station too. It costs 2.2 to 3.9 times the bytes, which breaks a query's budget on
[published data](downlink-codec.md). Storing leaves uncompressed would leave a boat's cache an eighth to a third of the records. Neither was taken.

On random records the walk still reads leaves back, for 13% of the peer's time. A parcel ends at 8 MiB, the rest of its segment comes after all the other parcels, and the walk waits for that.

## Wrong guesses
- **Leaving repeated fields out of packed records** (the commit "Pass a query's answer to the command with only the fields that changed"). Comparing them cost the peer what it saved the
  command: 1.42 and 1.24 s against 1.36 and 1.30 on survey records, and 1.22 and 1.28 against 1.22 and 1.15 on published ones. It saved 20 to 30 MiB, for twice the code.
- **That the arithmetic coder's inner loop could be made much quicker.** It was a fifth of the codec's profile, and rewriting it took only 3 to 6% off decoding.
- Copying short fields in fixed blocks took 5% off decoding, which is 2% of a query, and was hard to read. Profile-guided optimisation took 1 to 3% off the codec. Both were dropped.

## Again, after the herd of 3,750
There a boat needed 5.4 s for 336,000 records. Here the same size takes 1.4 to 2.0 s on one core, as the machine is quiet or busy.
**Nothing was gained that can be measured, as no large cause is left.** By `perf`, on loopback, the peer and the command together spend:

| On | Share |
|---|---|
| Decoding columns | 34% |
| Packing leaves for the store, with the check that they unpack, and writing them | 18% |
| The command: holding the answer 5%, making JSON 6%, and the kernel's write of it 4% | 16% |
| Walking the leaves, matching, and the socket | 14% |
| Hashing | 3% |
| Go's monitor thread; behind a link of 50 Mbit/s, where packets wake it, 6 to 10% of the peer | 3% |

No function but `memmove` has over 3.2%, and all allocation together has 5%.

| Change | Gain | Taken |
|---|---|---|
| A serving boat of one thread has 500 µs of timer slack ([patch](trials/timer-slack.patch)) | Behind the link, the monitor's share fell from 6.4 and 7.4% to 5.0 and 4.2, and the peer's sleeps from 5,400 and 5,900 to 4,300 and 3,600 | No: 2% doesn't pay for a special case |
| A field is found without cutting those before it, as each record's datum is | About 1%, which three builds on one core could not tell apart | Yes, for [sums](adding-up.md#a-second-look) |
| Huge pages for the command's answer ([patch](trials/huge-pages.patch)) | A loss: its time in the kernel rose from 0.18 to 0.20 s to 0.23 to 0.39. We suppose that the virtual machine's host must back each one afresh | No |

A boat that holds a part of a segment fetches the rest by a plain walk, beside the parcels of other segments. Leaves then come out of
order, and reading them back took 7% in a small atlas of which the boat had kept a large part. With no such overlap it took 0.3%.
