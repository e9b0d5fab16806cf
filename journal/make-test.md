# `make test` in ten minutes on two cores

Two cores give 1,200 CPU-seconds, and with empty caches half of what is needed goes on compiling. All figures are from a
shared machine, whose load inflates them. The modules and the system's packages were already there.

**The budget was met once, and is now missed.** `make test` passes on two cores in 12 minutes, or in 16 with empty caches.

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
