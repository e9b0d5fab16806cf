# `make test` in ten minutes on two cores

Two cores give 1,200 CPU-seconds, and with empty caches half of what is needed goes on compiling. All figures are from a
shared machine, whose load inflates them. The modules and the system's packages were already there.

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

## What is left
With empty caches there is a minute to spare, and downloads must fit in it or beside the first compilation. The next savings are
staticcheck, which analyses every library, and compiling Parquet for the race detector, which `cmd` and `api` need.
