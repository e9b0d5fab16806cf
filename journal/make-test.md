# `make test` in ten minutes on two cores

Two cores give 1,200 CPU-seconds, and with empty caches half of what is needed goes on compiling. All figures are from a
shared machine, whose load inflates them. The modules and the system's packages were already there.

**The budget was met once, and is now missed.** `make test` would take [50 to 60 minutes](#a-second-attempt-at-fifteen-minutes) on two cores.

## Where the time went
At `f5fb799`, one step after another with empty caches, in CPU-seconds: the binary 234, building staticcheck 47, vet 76,
staticcheck 132, and compiling and linking every package's tests for the race detector 374. The binary was compiled twice, as
`make build` used other flags than the tools' tests, and cgo brought in a C library that the product never uses. Tests of
live peers mostly wait: the root package's, one at a time, took 502 s for 190 CPU-seconds.

## What was done
- Everything but the race detector shares one build, without cgo or debugging information.
- Three lanes run at once: packages under the race detector; tests that run the binary; and, at a low priority, lint and tests
  that only compute.
- Packages whose tests start no goroutines run without the race detector. The root package's tests still run their code under it.
- No test's size, seed or limit changed.

| `taskset -c 10,11 make test` | Wall | CPU |
|---|---|---|
| Empty caches, `31e6923` with the lanes | 617 s | 1,085 s |
| Empty caches, `685709d` without inlining in large libraries | 529 s | 1,014 s |
| After a few commits, `a0881a8`, every test run again | 272 s | 514 s |

Compiling Pebble's `sstable` and all below it took 86 CPU-seconds; 85 without garbage collection, 82 without debugging
information, 70 without either, and 57 without debugging information or inlining. That is one run of each. Inlining stays in
our own code, the standard library and the codecs, where the tests spend their time.

## When the tests outgrew it
Later the root package alone took about 1,200 CPU-seconds under the race detector. `go test` gives up after ten minutes, so `make test` could not pass on two cores.
Every `go test` in it now has 30 minutes. Each test of the root package was then timed in a process of its own, and seven took 62% of the time:

| Test | CPU-seconds under the race detector |
|---|---|
| `TestInALargeFleetAllCopies…` | 235 |
| `TestASmallCallCostsEachStation…` | 186, until it ran out of its two minutes for the copies |
| `TestALargeEpochThatIsLost…` | 111 |
| `TestSegmentsThatWereNotCopiedBeforeARestart…` | 89 |
| `TestSegmentsAreReplayedAfterAllStationsStop…` | 61 |
| `TestNoRootIsPublishedWithRowsMissing` | 46 |
| `TestTheCreditOfALargeRun…` | 37 |

They now run without it, and take 57 CPU-seconds together. Their sizes, seeds and limits are the same. What is given up is the search for data races in those seven
runs. They execute 16,996 statements, and the package's other tests, which are still raced, execute all but 90 of those. `go test -race -timeout 1h .` races them all, given more than two cores.

| `make test` on two cores, with every test run, one run each | Wall | CPU |
|---|---|---|
| Most packages compiled already | 740 s | 1,394 s |
| Empty caches | 951 s | 1,816 s |

| Part of the first run | CPU-seconds |
|---|---|
| The root package, raced | 502 |
| `attack` and `cmd/tidewater`, raced | 120 and 108 |
| `atlas` and the simulator | 125 and 72 |
| The root package's seven largest tests | 57 |
| The promise checker | 51 |
| All other packages | 150 |
| Compiling, linking, lint and the web page | 209 |

## What is left
The two cores are busy 94% of the time, so only less work would help. Ten minutes needs about 250 CPU-seconds less, or 700 with empty caches. The next seven tests of the
root package take about 200 under the race detector. They stay there, as four of them lose a builder or a sequencer, or collect while copies are outstanding, where a race is most likely.
With empty caches, the next savings are staticcheck, which analyses every library, and compiling Parquet for the race detector, which `cmd` and `api` need.

## Fifteen minutes is out of reach
By `5e6d719c` the suite took 33 minutes on two cores, and the aim became 15, which is 1,800 CPU-seconds. At `84880ec3` each of
about 1,730 tests was run in a process of its own, with `GOMAXPROCS=2`, under `perf`. The machine's 32 cores had a load of 85 to 185.

| Part | CPU-seconds |
|---|---|
| Raced: `test/e2e` | 2,610 |
| Raced: `test/attack`, `cmd/tidewater` and the others | 294, 164 and about 240 |
| The simulator | 650 |
| The tools, versions and installing, with the builds that they make | 750 |
| `atlas`, and all other packages | 225 and about 400 |
| In all, without the page, lint, compiling the tests, and the tests that are never raced | 5,300 |

**The race detector bounds it, and not waiting.** `test/e2e/sync` takes 35 CPU-seconds without it and 222 with it, and that cost is
spread over all the code. Simulated time saves only waiting, and peers that use real sockets can't run in a `synctest` bubble.
Even with no race detector, about 2,500 would be left of the table. So 15 minutes needs fewer checks, and none was given up.

One run on two cores, at `ef1ee432` with a warm cache and a load of 65 to 275, has no verdict: files were removed from the build cache
under it. It had taken **25.5 minutes and 2,481 CPU-seconds** without seven of the eight packages of `test/e2e`, the large tests, or `test-rest`'s tests.
By the table, all of it would take 50 to 60 minutes. The page's 144 tests took 949 s beside the other lanes. No run had a cold cache.

| What was changed | What it had cost |
|---|---|
| The store remembers what it has read of saved metadata | Raced, `TestTopNodes/follow_the_vote` fell from 218 CPU-seconds to 90. A mutex profile was a tenth of the first figure |
| The gauge's fixed task is not instrumented | 3% of the raced tests |
| Tests name a commit's note, and don't search a folder of 300,000 | 4 s each, and 32 in all |
| The simulator has its own heap, and works out each root's shares once | Seeds 1 to 20 fell from 6.6 s to 5.7, with the same traces |
| It plays each rush without a fault once, and its mutants' hints are current | Up to a sixth of `TestSlowStation_costs`, which took 256 |
| The tests of versions share one binary | Five links |

| Tried on `test/e2e/sync`, raced, one run each | CPU-seconds |
|---|---|
| As it is | 222 |
| `GOGC=400` | 217 |
| Stacks that never shrink, and `MADV_FREE` | 220 |
| The compressors and Ed25519 not instrumented. Not taken: races on their callers' buffers would go unseen | 193 |

## Why raced tests failed on a busy machine
**`TestTopNodes` never saw its checkpoint reach the head.** The first guess was a copier that had stopped. But the test takes 9 s
without the detector. In race builds Pebble calls `debug.Stack` for each table that a read opens, and the runtime prints stacks under
one lock for the whole process. That was 41% of the CPU while the copiers read the marks of thousands of tiny segments, each several times.
With the store's memo it is 6% of the whole test. It then passed at a load of 70 and still failed at over 200, so it runs with the other large tests, two at a time.
Scans still pay for those stacks, which are a fifth of `TestCollectedRoots`.

**A repair of what is lost for good ended late,** for three reasons.

| Cause | Change | Effect |
|---|---|---|
| The others' answers to an inventory set the clock back | `op.Aside` | With a timeout of 3 s it had taken 5.1 |
| The rebuild waited again for commits that all had just denied | Once the timeout is spent, it takes their word | From 1.95 s to 1.2 at best, with a timeout of 1 |
| Collections of garbage stalled the whole raced process | `GOGC=400` for `test/e2e` | The worst of 30 fell from 2.7 s to 1.5, at a load of 170. `GOMAXPROCS=8` made it 4.3 |

Even so it ended over 2 s after its timeout in the next raced run of its package, at a load of about 170. With no other tests in the
process, 16 raced repairs took 1.10 to 1.17 s at a load of 110. So what is left seems to be those tests' stalls, and it runs before them.

**Leaves between stations came twice.** A source sent nothing until it had 256 KB. One that was slowed on purpose was taken for stalled, was
asked three times, and caused a search of the fleet. It sends what it has every 250 ms, and is asked once.

**`TestRepairPass` and `TestCollectedRoots` ran out of their two minutes** at a load of over 200. Raced alone they pass, in 51 and 55 s, and Pebble's stacks are a quarter of
the CPU of each. Those hold the one lock for over half of the first test's time, and stall every other test in the process. Both run with the large tests, two at a time.

**Two tests need answers within the product's own timeouts,** and run before the parallel ones. Neither failure was reproduced, so these causes come from reading.
`TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime` had a station benched as silent, and its large epoch made again under another name, with the right root.
A backup that comes over 1.5 s after the election does that. `TestAProposalOutlivesAWitnessThatIsWipedDuringTheVote` once heard too few witnesses in its one try of 3 s. It passed 500 times on a quiet machine.

**`TestALostBuildersShareIsBuiltAgainAfterItsRootsWereReturned` had no segment to lose** in 2 of 36 raced set-ups. Its 11,000 edits make a small epoch, which goes to the
nearest custodians. Its victim was the first station that had built anything, and could be one of the farthest. It is the one that has built most.

**It still failed in about one raced run of 12** at a load of 50 to 300 (11 of 135), and passed 32 of 32 without the detector.

| Runs | How | What is known |
|---|---|---|
| 7 | A replay of 1 to 9 segments | In a trace, the sequencer's side had no custodian of them, and it had built one in part. The one whole copy was on the lost twin, whose lead makes nothing again |
| 1 | A replay of 118 | The epoch took longer to make its segments again than the 8 s that a replay waits |
| 3 | No segment to lose | Not traced. The twin is chosen by its custody, and may have built little |

To allow a replay for each root with such a segment was tried. That is less strict, as five runs with one needed no replay, so the test is as it was.
Three more of the trace's lost segments were not meant to be built in part. They may have been, as a builder goes by the old segment, which
several tasks can share.

[Both causes of the first row are mended](bugs/a-segment-built-in-part-is-not-made-again.md). The second row is open.
For the third, **the set-up has changed,** and no edit, limit or check. It keeps its first small epoch uncopied until it has seen who built it, and takes the two stations,
one of each side, that built most of it together. Before, it took each for itself, and the twin by its custody.

**`TestCopiesAreListedAndCompressedOnce` found the budget of memory spent,** which [counted the heap](one-budget-of-memory.md) of all the tests in its process.
A budget that is held spent gives the same failure. The heap of the run that failed was not measured.

**`TestRevoke_ABoatLeavesTheRootOfStationsThatDidNotKnow` failed once** at a load of over 150. A station that was stopped and started waited to hear from the
others, as if it had no restart marker. The cause is not known: 25 raced runs passed, and so did 150 of its first steps.

**Still open.** One raced run of `test/e2e/sync` in ten failed, and its output was not kept.

## A second attempt at fifteen minutes

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

**It is missed again: two cores would need about an hour with an empty build cache, or 50 minutes with a full one.** That is half
of the CPU time below, and so a lower bound for such cores. No run was made on two. The suite had grown since the table above,
which also left out compiling and the page.

Each column is one run with an empty build cache, though staticcheck's own was full. Other work kept the machine busy, which inflates
CPU time. **The columns don't isolate the changes:** the first had 32 cores and a load of up to 280, and ran under `perf`. The second
had 8 cores and a load of up to 110, and has other changes and new tests. Three of its tests and lint failed, so the steps that
those cut off were run afterwards, and are counted. By the pairs further down, some 1,000 of the 1,900 that went are due to this work.

| CPU-seconds | `d98252e2` | `1fa9fec1` |
|---|---|---|
| Raced: `test/e2e` | 3,543 | 2,746 |
| Raced: the others | 708 | 802 |
| The simulator | 1,445 | 696 |
| `internal/db` and the oracle | 648 | 430 |
| The large tests, not raced | 329 | 244 |
| The tools | 296 | 340 |
| Versions and installing, with their builds | 379 | 277 |
| All other packages | 78 | 77 |
| Compiling, linking, lint and the page | 1,334 | 1,243 |
| In all | 8,760 | 6,855 |

| Change | Its own gain, in CPU-seconds, from one pair of runs unless more are given |
|---|---|
| The simulator has slices for maps, and computes a root without sorting. Seeds 1 to 40 have the same digest | Two moments of `TestLostBuilder_failsNoEpoch`: 23.7 to 15.3. A fault at 250 stations: 19.0 to 15.3 |
| A ballast of 32 MiB, with `GOGC=400`, in tests with small heaps | Those two moments: 14.6 and 13.8 to 11.9 and 11.7. `rescue`: 33.6 to 27.2. A test of `importer`: 14.3 to 9.2. Two of `atlas`: 27.9 to 26.6 |
| The search for a mutant's seed keeps no digest | Not measured alone |
| The two later builds share one compile. That and the other module's are not optimized | One compile of our packages takes 95, or 67 unoptimized. There are two cheap ones for three dear ones |
| Pools keep their compressors under the race detector | A case of `TestTopNodes`: 62 to 56, in builds 25 minutes apart. Samples of `ask` and `undo`: nothing |
| A tile of the map traces only the coast near it. In twelve tiles, 34 of 3 million values differ, by at most 3 in 255 | One file of the page's tests: 20.4 to 21.5 in three runs, and then 19.0 |
| A writer's id is worked out without allocating | Drawing marked writers took 45 in all. Not measured afterwards |

| Not taken | Gain | Why not |
|---|---|---|
| The store remembers the start of each scan, on the branch `suite-scan-memo` | About 3% of raced `tags` | Too little for more code in the store |
| Chromium's headless shell | A quarter of the page's tests | It is not the browser that users have |
| `GOGC=400` for the large raced tests | 63.8 to 62.1 | Within the noise |
| Running the large tests only under the race detector, where they can be | Part of the 244 | Their run at full speed is a check too |

**The wrong guess was that the raced tests had a hot spot.** Pools looked like one in the profile of 32 cores, and hardly mattered with two.
Over a third of their samples are in the detector's own code, and the rest is spread widely. The largest single waste is still Pebble's
`debug.Stack` for each table that it opens, at 172 CPU-seconds, and Pebble has no switch for it. Handshakes take 71, and all polling by `Eventually` 72.
A commit on an old parent lists the runs of every pending writer, so `AddWriters` is quadratic, and takes 60.

The raced tests alone are twice the 1,800 CPU-seconds that fifteen minutes give, and all else is nearly twice that budget too.
So the aim needs fewer checks in `make test`, or about eight cores.

**Tests remove their notes.** Half a million writers' notes and restart markers had piled up in `/dev/shm`. With `TIDEWATER_TEST_NOTES`
a peer keeps them in a subfolder, which a package's tests remove when they end. It can't name a place outside the usual
folder, as a note that outlasts a reboot or gets into a backup would be unsafe. A test process that is killed still leaves its subfolder.
