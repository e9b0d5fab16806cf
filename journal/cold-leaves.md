# Cold leaves

## The problem
[One station's real share](the-real-share.md) read 46 kB for each edit, one read at a time, and waited for a third of its time.
A read that waits for the disk by itself takes 54 µs of CPU on these virtual machines, and one among 64 takes 5 to 10.
The editor saw one key at a time, so it could only guess what to read next, and did so only where most leaves were touched.

## What was built
| Part | Why |
|---|---|
| A worker holds a window of 512 rows, which may span 128 segments | A sparse segment has some 60 rows and three levels, so batches within one segment would be small |
| A scout goes down all their segments a level at a time, and keeps the inner nodes | The editor then reads nothing twice, and guesses nothing |
| `mincore` says what the page cache lacks | `cachestat` needs Linux 6.5. A read with `RWF_NOWAIT` starts the kernel's own read-ahead |
| What it lacks is read with `io_submit` and `O_DIRECT` | No page is allocated or copied, and the cache is left to the index. Containers often refuse `io_uring` |
| Rows of the index are announced, and stay in the cache | Each of its pages serves 64 leaves |
