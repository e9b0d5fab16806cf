# Fewer bytes between stations

On 26 stations of one core, moving a MB cost about 100 ms of CPU at its two ends, and a survey call about 35 s of the stations' own.
Those two figures are from another run than the ones below. The same call takes 14 to 17 s on the machine used here, so the rule for
keeping a change was that **a MB saved is worth about 45 ms of this machine's CPU**. No change moves a root or a stored format.

Custodians now [fetch stored frames](background-copies.md), so the first change in the list below is gone.

## Result
    portcall --records 500000 --stations 12 --boats 1 --waves 6 --edits 50000 --segment-bits 12 --results 2000 \
        --earlier 10 --up 50 --rtt 50ms --station-rtt 0 --procs 1 --profile P

Each wave edits a tenth of the records, as ten calls do at 20 million, and six are enough to fill chains of deltas. The two builds ran side by side
on a shared machine, with throwaway counters of bytes by method. Placement is random, which moves the total by about 2%, and the bytes of walks by more.
The walks include those for the boats' `keep`. Every answer was checked.

| MB, for 300,000 edits | survey, `769e5b5` | after | scattered, `769e5b5` | after |
|---|---|---|---|---|
| Frames to custodians that had the old segment | 204 | 158 | 530 | 334 |
| Frames to those that hadn't | 122 | 119 | 256 | 199 |
| Walks, mostly for segments that split off | 39 | 26 | 116 | 77 |
| Rows | 87 | 77 | 126 | 108 |
| **All that stations sent during the calls** | **502** | **429** | **1,095** | **777** |
| Written to disk | 832 | 829 | 1,768 | 1,705 |
| Station CPU, s | 31.6 | 31.7 | 49.1 | 55.4 |
| A call, s | 1.3-2.4 | 2.0-2.5 | 2.4-2.6 | 2.6-3.0 |

**Where bytes are free, scattered calls may cost a little more.** That pair was the worst. In a second, CPU was 55.7 s and 56.2, and calls took 2.5-2.8 s
and 2.5-2.9. With all cores, two boats a wave and stations 50 to 300 ms apart, CPU was 95.7 s and 94.0, waves took 4.1-5.2 s and 4.4-4.9, and stations sent 1,003 MB and 688.

Two published files were each imported on 8 stations with 10 segment bits, and then a tenth of their records were edited eight times: new ones, new names and remarks.
Argos went from 74 MB to 52 and the North Sea benthos from 29 to 22, with the same CPU. Those single runs lack the second change below, and the wider limit in the first.

## What was kept
| Change | Saves, scattered / survey | Costs |
|---|---|---|
| **Only the latest edits are shipped.** To keep chains short, a builder stores some leaves whole, or with all their edits since they were. In a burst of scattered calls, deltas on the predecessor would have been 25 MB in place of 78 for the second kind, and 4 in place of 42 for whole leaves with small changes. Now each receiver shortens its own chain, and never needs a base but the predecessor | 24% / 18% of the first row. Sending any delta that is smaller than the whole frame, and not only one of half its size, took off 7% / 5% more | 4.2% of a station's CPU for making leaves whole, 1.5% for joining deltas, and 0.6% for the second search |
| **A leaf made of two is based on the one that gave more** | 12% of the first row, and 4% of disk writes (scattered) | Nothing that could be measured |
| **Walks between stations go in bundles** | 35-40% of walks, which includes fewer fetches of missing bases | 0.4% of CPU |
| **Amendments.** A correction that leaves an index key in place sends only the fields that differ | 14% / 14% of rows | Nothing that could be measured |
| **When segments join,** a custodian of one gets only the other | About a tenth of the second row for scattered calls, which is little more than it varies; nothing for survey | |
| **Fewer packets.** A full HTTP/2 frame took two TLS records and two writes, and every read sent a window update | With packets of up to 60,000 bytes, 109 a MB became 81. At 1,500 bytes, nothing: 883 and 884 | A sender may have a sixteenth less window |

Joining deltas works on lists of pieces and never decodes the leaf. Its first version allocated those lists, and took 3.5% of the CPU.
A station also listed its index's files whenever it asked the store about damage, as it does for each ping. That was 2% of its CPU.

## What lost
**Stronger compression.** Three fifths of a block of rows or a bundle of leaves is noise, on which neither zstd nor Huffman coding gains 2%. On a third of a survey call's messages:

| Steps and text, MB; ms | fastest (kept) | default | better |
|---|---|---|---|
| Rows | 7.84; 86 | 7.31; 140 | 7.28; 235 |
| Whole leaves | 4.35; 56 | 4.13; 85 | 4.06; 151 |
| Deltas | 7.52; 69 | 7.30; 128 | 7.32; 144 |

The next level costs 100 ms for each MB that it saves in rows, and as much in frames, though those go to two stations.

**The boats' column codec for whole leaves,** and **storing every leaf packed,** so that bundles can compress it. All the leaves of one import:

| | Stored, KB | Shipped | All packed: stored | shipped | By column | µs a leaf, to encode; decode |
|---|---|---|---|---|---|---|
| Generated, survey | 50,590 | 32,588 | 50,591 | 32,547 | 20,831 | 81; 55 |
| Argos tracking | 11,317 | 7,139 | 11,316 | 7,122 | 2,726 | 83; 56 |
| North Sea benthos | 3,284 | 3,357 | 21,236 | 1,625 | 222 | 51; 36 |
| Hakai seagrass | 204 | 212 | 302 | 37 | 14 | 61; 43 |
| NOAA eDNA | 479 | 485 | 1,098 | 213 | 34 | 75; 55 |

For two receivers, columns save 86 µs' worth of bytes on a generated leaf, and coding alone takes 191. On the benthos they save 136 for 123, and on eDNA 255
for 185, but each receiver must then compress the leaf for its disk too, which takes more than the difference. Packing everything halves three files on the link, for up to six times the disk.

**Reasoned, not built.** Half of each base's hash would save about 2%, and a receiver would have to read the base to store the delta. Making a moved segment's
leaves whole, in place of shipping their chains, would save under a tenth of the second row, for decoding every such leaf.

## What is left
- Segments that change group are now a third of all bytes. The new group needs three copies and gets no more, so only another rule of placement can help.
- A new record's random digits cross twelve times: as a row and in two copies, for each of four ranges.
- Checking shipped frames, once a station is idle, is 28-30% of all its CPU for scattered calls, as much as building. The rest is spread thin: in a survey call
  SHA-256 was 7%, copying 6%, packing and unpacking rows 20% and zstd 10%. Collecting garbage was 1% of scattered calls.
