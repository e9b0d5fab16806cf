# Storage: deltas, the index, and what the fault tests found

[docs/format.md](../docs/format.md) has the result; [station-cpu.md](station-cpu.md) has later changes to deltas and the index,
which the figures here predate. Times are from one run each on a shared AMD EPYC with SHA
instructions, under a load average near 20, built without cgo; trust the bytes more than the microseconds.

## Rewritten leaves: whole or as deltas

A scattered port call rewrites about 700,000 leaves, nearly all for one entry. Each figure is a full rewrite (read,
verify, edit, hash, store) on one core, averaged over 20 rewrites of each leaf (30 for the made-up rows), so it
includes the growth of cumulative deltas and the fresh whole copies. Bytes are all those written, headers included, but
these runs are too short to include the index's compactions (see below). *Field* changes a few bytes; *new row* drops one row and inserts one from elsewhere. Leaves here are lines of
text, not real nodes.

    go test ./internal/chunk -run '^$' -bench Rewrite -cpu 1 -benchtime 60000x
    CHUNK_BENCH_ROWS=rows.ndjson go test ./internal/chunk -run '^$' -bench Rewrite -cpu 1 -benchtime 40000x

| Rows | Leaf | Edit | Whole: bytes | Delta: bytes | Whole: µs | Delta: µs |
|---|---|---|---|---|---|---|
| made up | 10.6 KB | field | 2,652 | 305 | 122 | 67 |
| | | new row | 2,403 | 734 | 105 | 75 |
| `tools/gen records` | 21.6 KB | field | 4,197 | 204 | 159 | 87 |
| | | new row | 4,548 | 1,507 | 153 | 126 |
| Hakai seagrass CSV | 21.3 KB | field | 1,177 | 204 | 121 | 87 |
| | | new row | 1,083 | 400 | 112 | 104 |
| NOAA eDNA CSV | 30.7 KB | field | 3,604 | 207 | 247 | 142 |
| | | new row | 3,922 | 1,270 | 261 | 188 |

Deltas write 6-20x less for a field and about 3x less for a row, and cost less CPU, because they skip compression.
The steps, for a 10.6 KB leaf (`-bench Steps -cpu 1`):

| Step | µs |
|---|---|
| SHA-256 | 9 |
| Pack, whole (zstd, fastest) | 55 |
| Pack, delta of 1 edit / 4 edits | 6.0 / 7.6 |
| Get, whole / delta | 36 / 42 |
| PutFrame of a delta | 7.8 |

Reading is now most of a rewrite, and decompression most of that.

Deltas were at first cumulative on the last whole version. Chaining each on its predecessor would write less, but reads would
slow with age, and collection could rarely drop a version. Whether a delta is small enough is judged by how well its
base compressed, since compressing to compare would cost nine times the diff. The limit of one half is reasoned, not
tuned. Not tried: compressing a delta's literals, and a cache of decoded chunks.

## The index

Pebble only ever ingests finished files, at checkpoints. Its commit path stalls or aborts when the disk is full, and
would let the index run ahead of the packs.

Wrong guess: that Pebble's own Bloom filters would make "is this chunk new?" cheap. It is 3.4 µs in a small index, but
on the way to two million chunks it averaged 16 µs, half of all CPU: each level costs an iterator, and the last is
read without its filter. A filter in memory (1.3-2.7 bytes a chunk), built once a process has done some writing, answers first.

    go test ./internal/chunk -run '^$' -bench LargeIndex/small=false -cpu 4 -benchtime 2000000x
    go test ./internal/chunk -run '^$' -bench LargeIndex/small=true -cpu 1 -benchtime 500000x

| Puts of tiny chunks | µs each, before | after | Live heap, after |
|---|---|---|---|
| station, 2 million, 4 cores | 11.4 | 2.5 | 15 MiB |
| boat, 500,000, 1 core | 20.4 | 4.0 | 8 MiB |

The heap grows by up to the index's block cache (24 MiB, or 2 on a boat) under reads: it was 38 MiB before the filter.
The index takes 40-70 bytes a chunk. It wrote about 330 a chunk in the slower runs (130 in the faster, which ended
with compactions still owed). That is as much as a delta itself, and the next thing to cut.

With 100,000 chunks indexed, Open and Close take 1.9 ms, or 4.0 ms with a commit and its fsync between
(`-bench ShortCommand`). A 300-byte chunk and a head take 470 bytes of disk.

## What the fault tests found

The tests cut the power at every write, fsync, rename and removal of a history that includes a Collect, keeping none,
half or all of the unsynced blocks. Then they fail each of those operations in turn, with Linux's habit of forgetting
dirty pages after a failed fsync.

- **A `Fatalf` that returns is not enough.** When its manifest could not be written, Pebble retried a flush for ever
  and the ingest never returned. Now it is not told: from the first fault its changes to the folder are only
  pretended, and it is closed and reopened.
- **A whole store vanished** when the fsync of a parent folder failed once: the second `Open` saw the folder and took
  it for durable. The first pack's first fsync now covers all the folders above it.
- **A flipped bit in the last header** went unreported if a power cut had also zeroed the mark after it, as the two
  made one hole. A hole is now split where one flip explains its start.

## A pack larger than the reserve

The reserve is a sixteenth of a small disk, but a pack was 64 MiB on any disk. So on a full disk of less than about 900 MiB, the
live chunks of one pack could be more than the room to move them to. Worse, the rewrite went on until no byte was free and removed
nothing. The next collection could not even make its first checkpoint. [A flaky test](collection.md#a-full-station-that-failed-to-collect-now-and-then) showed it.

A pack is now finished at half the reserve, which changes nothing for a station's disk of 2 GiB or more. A rewrite begins only if the live
chunks fit with a quarter to spare: a row of the index is a quarter of a small delta. That refuses a few rewrites that would just have fitted.

Not tried: moving a pack's last megabyte and truncating it, over and over. That would also serve when another program has used up
the reserve, or the packs come from a larger disk. But recovery relies on no file being truncated, the cut would take the marks that tell
damage from a torn write, and the file system of the crash tests can't truncate.

## A full disk that was reported late

`TestFullDiskComesAndGoes` was seen to fail about once in 150 runs on a loaded machine. Load alone did not repeat that in 3,400 runs. With
random delays of up to 6 ms in the disk calls of Pebble's own goroutines, 2 of 600 failed, at the first `Put` after there was room again.
The disk had refused a write of a compaction, which noticed only once a later checkpoint had begun. Any fault ends that opening of Pebble,
so the checkpoint failed with the compaction's error.

A checkpoint that meets a full disk now makes its ingest once more, in a new opening, which has no older write outstanding. With the same delays, 0 of 2,400
failed. The alternative was to do without background compactions, or to wait for them, and then writers would wait too.
