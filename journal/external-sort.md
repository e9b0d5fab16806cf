# Sheets: sorting more rows than fit in memory

## The problem
Every edit is sorted once by id and up to three times by index key, within a peer's memory limit. The same code must
serve a one-row commit and an import of tens of gigabytes, with many sets open on one budget.

## The design
Only this design was built; the alternatives below were rejected by reasoning, not measured.

- **Nobody waits for memory.** A writer over its share spills its own buffer. Blocking on a semaphore would be exact,
  but sets that feed one another could deadlock. Sheets kept in memory may take half the budget, so that idle sets can't
  shrink everyone's spills to nothing.
- **Tiers of 32**, merged by the writer that fills one. That bounds open files and a reader's blocks, and slows writers
  instead of queueing work. (Since raised to 64: see [import.md](import.md).) A merge needs room for its output until its inputs are removed.
- **A two-level block index.** A flat one would hold 2 million keys in memory for 60 GB. Each checksum is kept with the
  pointer to its block, so a misplaced block is caught as well as a flipped bit.
- **Sorting by digits.** Seven bytes of each key, from where the keys start to differ, are sorted in place of the keys.

## Measured
`go test ./internal/sheet -run '^$' -v -bench . -rows 40000000`, on a shared 32-core machine. Rows have 55-byte keys
that share 42 bytes and come in random order, and 350-byte values. The budget is 200 MiB. Times include making the rows.

| Work | Result |
|---|---|
| Write and read 1 row | 1.9 µs, 1 kB allocated, no file |
| 1,000 and 50,000 rows, in memory | 0.46 and 0.48 µs a row |
| 600,000 rows, through disk | 1.0 µs a row |
| 40 million rows (16 GB) from 32 writers | 14 s; live heap at most 191 MiB; 5.3 GB of scratch at the peak; 58 sheets |
| Reading them all, one reader | 7.6 s |
| A fresh read of 100 rows among them | 0.74 ms: one block from each sheet |

The last is why `Seek` exists: a reader with many spans should keep one iterator, and so its blocks. Nothing larger
than 40 million rows has been run. The budget covers live rows, not garbage, so the process needs a memory limit too.

## Full buffers stay in memory only on stations
To save stations' CPU, a writer's full buffer was allowed to stay in memory while the budget had room. That went for boats too, which hold the sorted edits of their pending commits until they call.
The collector lets the heap grow to five times what is live, so a little more there cost much more at the peak. A benchmark against `f704318` showed it, and heap profiles found it.

    portcall --records 1000000 --stations 3 --boats 1 --earlier 5 --rtt 150ms --restart

| One run each | The boat's live heap, MiB | Its peak in the call, MiB |
|---|---|---|
| `f704318` | 54 | 253 |
| Full buffers stay in memory on every peer | 87 | 438 |
| Only on stations | | 235 |
