# Checking the promises from outside

**Problem.** To say whether an answer is right, a checker must know which commits its root holds. Roots are opaque, peers
sync by themselves, and a killed call leaves its commit in doubt.

**Choice.** Every commit puts a marker record, so one range query gives a root's set of commits, and the model needs no
dots or logs. Asking `log` instead would trust the bookkeeping under test. Which concurrent value is shown depends on
peers' clocks, so the judge asks only for one order that explains all answers.

Partitions use the packet forwarder of the benchmarks, so they need no firewall. Power loss shuts down an ext4 image
without a flush, since a kill alone loses nothing that was written. Clock jumps are missing: Linux has one wall clock.

**Can it fail?** `go test ./tools/checker/judge` tells it 28 lies, among them a dropped concurrent value, a skipped index
update, a short answer and a stale root called fresh. Those are edited histories, not broken builds. One broken build was
run: with fsync made a no-op in the boats (a `-overlay` on Go's `syscall.Syscall`),
`run --seed 5 --rounds 3 --only power-loss` reported 12 violations, 10 of them heads that had lost acknowledged commits.
A first try patched only `syscall.Fsync` and `syscall.Fdatasync`, which left boats' commits durable, and passed.

## The first campaigns

`go run ./tools/checker campaign --first F --seeds N -- FLAGS`, on builds from a1ae6b8 to e334c29.

| Seeds | Flags | Faults | Commits merged | Failed |
|---|---|---|---|---|
| 11-22 | `--rounds 9` | 208 | 3,978 | 19 |
| 23-26, 28-32 | `--rounds 15` | 286 | 8,917 | 24, 32 |
| 101-112 | `--rounds 9` | 234 | 7,512 | 108, 112 |
| 201-206 | `--rounds 8`, disk faults and partitions only | 105 | 2,961 | 206 |
| 301-308 | `--rounds 9 --stations 5 --boats 5 --pace 50ms` | 134 | 7,303 | none |

Seed 27 was lost to a race in the checker itself. Outside the second row, which wasn't counted, only 5 commits merged
although their call failed: kills
rarely land between the fsync and the answer.

## Bugs found

1. No commit could be read back: "run is not signed by its author". Fixed by 67a9949; any run catches it.
2. One set of commits had two pending names, depending on the peer's base (promise 2). This is every failure in the
   table. See [pending-names.md](pending-names.md).
3. All peers of one user shared one lock for their writers' notes, and waited for it without limit. While a peer of
   another atlas was paused, seeds 4 to 6 hung in every commit for nearly four minutes (promises 14 and 15). Holding the
   lock with `flock` shows the same.
