# Packing rows field by field, on links and on disk

`f704318` added `internal/rowpack`, which codes a leaf or a block of rows as the differences from the row before, field by field.
It is used in two places. Blocks of rows between stations are packed and then compressed. And a whole leaf is **stored** packed,
in place of zstd; a builder ships frames as it stored them, and compresses across 256 KiB of them. A burst is bound by
station CPU and links together, and a faster general codec only [moved the bottleneck](station-cpu.md).

That commit had no journal entry, and its own measurements were not kept. A later review, whose runs these are not, found that it saves
24% between stations, but that stored it wins on no published file and costs up to 12%. Since a folder's format was about to be
[pinned](versions.md), the question was whether it stays on disk. **It stays.** The runs below were made for that decision, with two
builds that differ only in whether `appendWhole` tries rowpack. The machine was shared, at a load average of 8 to 24 on 32 cores, so trust bytes more than times.

## On disk

Each file was imported into a new atlas, and settled. The generated sets are `gen records --records 200000`.

| Data | Packs with zstd, bytes | With rowpack | Change | Leaves that are packed |
|---|---|---|---|---|
| North Sea benthos | 3,881,641 | 3,881,229 | 0.0% | 0% |
| Argos tracking | 13,136,063 | 13,819,366 | +5.2% | 99% |
| Hakai seagrass | 671,682 | 675,977 | +0.6% | 1% |
| NOAA eDNA | 565,177 | 565,328 | 0.0% | 0% |
| Generated, survey | 124,340,989 | 123,240,341 | -0.9% | 99% |
| Generated, scattered | 154,339,265 | 150,841,572 | -2.3% | 99% |

So the review was right: it saves no disk on real data. In three of the four files, nearly every leaf falls back on zstd.

## What the stored form buys

The same leaves, coded one after another, and then bundled as a builder ships them. Times are the best of five, for one leaf.
"Smaller" codes each leaf both ways and keeps the smaller.

| Data | Shipped: zstd, MB | rowpack | smaller | Encode: zstd, µs | rowpack | smaller | Decode: zstd, µs | rowpack |
|---|---|---|---|---|---|---|---|---|
| North Sea benthos | 3.36 | 3.36 | 3.36 | 26 | 38 | 63 | 9.6 | 9.5 |
| Argos tracking | 10.87 | 7.21 | 10.43 | 24 | 12 | 41 | 8.3 | 8.5 |
| Hakai seagrass | 0.55 | 0.54 | 0.55 | 21 | 32 | 49 | 8.1 | 8.4 |
| NOAA eDNA | 0.49 | 0.49 | 0.49 | 39 | 56 | 90 | 12.6 | 13.3 |
| Generated, survey | 102.7 | 66.7 | 83.5 | 35 | 17 | 72 | 10.5 | 10.3 |
| Generated, scattered | 128.0 | 85.8 | 98.4 | 44 | 20 | 72 | 12.3 | 12.5 |

A packed leaf still compresses, by a third, and a zstd frame doesn't. That holds for Argos too, the one file where it costs disk.

Port calls, two runs of each, with the two builds side by side. Blocks of rows are packed in both.

    portcall -records 400000 -edits 100000 -results 50000 -stations 3 -boats 2 -procs 1 -earlier 30 -profile survey   # or scattered

| | survey: zstd on disk | rowpack | scattered: zstd on disk | rowpack |
|---|---|---|---|---|
| Sent by stations, MB | 282, 279 | 225, 224 | 415, 415 | 355, 356 |
| Station CPU, s | 12.0, 11.8 | 12.1, 10.8 | 19.9, 22.5 | 15.9, 18.6 |
| Written to disk, MB | 479, 479 | 478, 478 | 779, 783 | 790, 773 |
| Slowest call, s | 13.9, 13.3 | 13.7, 12.6 | 17.0, 17.0 | 14.6, 16.1 |

## The options

- **Keep it (chosen).** Stations send 14-20% less than without it, for between 2% less and 5% more disk.
- **Store zstd only.** It looks free, as if links would keep their gain. They don't: frames are shipped
  as they are stored, so most of the gain comes from the stored form. It would remove only a dozen lines, too. Blocks of rows need the packer,
  and folders of `f704318` need the unpacker for good.
- **Store whichever is smaller.** Its leaves take up to 6% less disk than rowpack's. But where leaves can be packed, it takes over three
  times as long to encode, and gives up 30-88% of the gain on links.
- **Store zstd, and pack again for the link.** Not built. By the times above, a builder would take three times as long for each leaf,
  and each receiver would have to decode and compress what it now stores as it comes.

What it costs: a leaf that falls back is tried in vain before zstd gets it, which adds 11-17 µs, or about half. Giving up
earlier would change no format, and has not been tried. The generator's records suit rowpack better than three of the four published
files do, so benchmarks on generated data overstate what a real fleet gains.
