# Sources: origins, stamps, pins and hiders

## Problem
Import, revert and repair guessed facts that commits didn't hold, and most known lost edits came from a wrong guess. A
state had only a dot and a mark for each commit. It could not say that a value had been brought back and not written
anew, that a put had left a field out, or that an import had been taken back. [The format](../docs/format.md#sources)
has the rule that says those things. This file is about its bytes, and what they cost.

Two limits held throughout. Roots of old commits keep their hashes, and a port call may not get more than 2% dearer.

## Decisions
**The new facts are flags in the mark byte.** Old states have only its low three bits, so they are still canonical and no
state needs a version. A lone put is its dot and one byte more.

**Every edit is still a list of fields.** A restore, a withdraw and a seen keep their extras as base64 in the field `_`,
where an import already listed its writers. A binary body for each op was the obvious layout. But a block of those can't
be a table, and falls back to zstd, which takes about twice the bytes ([edit blocks](edit-blocks.md)). So a restore
puts its largest source's values in its plain fields, and its `_` is then the same for all rows of one earlier commit.
1,500 rows of the observer's logbook take 41,848 bytes as puts. With nine in ten as restores, and the rest as withdraws and
seens, they take 41,416. Hex would have doubled a 4 MiB state to more than a block holds; base64 makes it 5.4 MiB, and the limit is 7.

**A restore's marks are sources of their own.** An old import turns a source's mark into `04`, but leaves a delete. A
source with both a delete and values would need both at once.

**The third op bit has its own codec byte,** which a block gets only if it needs it. Blocks of the four old ops have the
bytes that they had. In the rows that stations exchange, the bit goes with the commit's number, which seldom changes. A
first design also put the origin and the old rule's flag in each row. That was dropped once all commits of a run were
given one lineage, which a plan carries.

**A seen keeps its row, without its digest.** Dropping it before the sort would be cheaper. But the [sums](sums.md) compare
the rows that were applied with the commits' counts of edits, and a count doesn't say how many are seens. It makes no
anchor, and changes no tree. Its cost is that its owner reads the record's leaf.

**A source keeps 256 hiders.** The design had no limit. But n imports of one row by n writers then store n² / 2 hiders of
about 14 bytes, and a member can make 4,096 commits in one small upload. Keeping the greatest 256 writers is still a
join, so roots converge. A writer starts with its day, so those are the newest. An import by an older writer fails to
hide a value only if 256 newer writers have imported over it and none has a stamp left.

**A summary takes two passes.** Any stamp may displace any share. The first pass keeps the stamps in memory, at 72 bytes
each, and is the only one for a record that turns out not to be crowded.

**At sea, a withdraw and its import cancel.** A view reads no settled state under a pending import. A withdraw would
have made it need one, and as every query reads all pending edits, none could have been answered. The pair is left out when
the import listed no writer. Only a view for conflicts reads the true state. A restore that leaves the stamps alone needs
no settled state either, unless it brings hiders that a settled stamp could answer to.

## What it costs
The machine was shared, with a load average of 30 to 55, so a difference of under 5% in time is noise. "No stamps" is
this build with every commit applied by the old rule.

`go test ./internal/model/record -run xxx -bench Record`, in ns, the best of six alternating runs:

| | `5e6d719c` | First version | Now |
|---|---|---|---|
| Put a new record | 22 to 24 | 109 | 41 |
| Put over a patched one | 92 to 110 | 235 | 131 |
| Patch | 1,270 to 1,354 | 1,499 | 1,513 |
| Merge | 1,749 to 1,917 | 1,840 | 1,897 |

The first version built a whole description of the edit, and a list of sources, even for a put that replaces
everything. Settling an edit takes about 21 µs in all, so the patch's 160 to 240 ns are about 1% of it, and a put's are 0.1%.

`GOMAXPROCS=1 corebench --dir /dev/shm --records 400000 --edits 200000 --seed S merge`, for seeds 71 to 75, alternating:

| | `5e6d719c` | No stamps | Now |
|---|---|---|---|
| Settle a version, s of CPU | 4.32 (4.1 to 4.5) | 4.22 (3.7 to 4.6) | 4.22 (3.9 to 4.8) |
| Merge by diffing, s of CPU | 4.56 (3.8 to 5.0) | 4.62 (4.2 to 5.5) | 4.62 (4.2 to 5.0) |
| Disk a record, bytes | 642 | 641 | 641 |
| Written by settling seed 71's versions, MB | 116, 119 | 116, 119 | 116, 119 |

`portcall --records 300000 --earlier 30 --procs 2 --stations 3 --boats 1 --edits 100000 --results 50000 --keep-on --rtt 100ms`,
for seeds 81 to 83, with the three builds at the same time. Every answer was right.

| | `5e6d719c` | No stamps | Now |
|---|---|---|---|
| The call, s | 8.50, 7.09, 8.01 | 8.68, 7.49, 8.30 | 8.33, 7.24, 8.98 |
| Up, MB | 4.38, 4.40, 4.41 | 4.38, 4.40, 4.38 | 4.38, 4.42, 4.40 |
| Down, MB | 3.85, 3.83, 3.94 | 3.89, 3.84, 3.94 | 3.84, 3.92, 3.95 |
| Stations' CPU, s | 8.0, 6.8, 7.6 | 7.8, 6.9, 7.1 | 7.5, 6.7, 7.4 |
| Boat's CPU, s | 1.76, 1.80, 1.84 | 1.92, 1.61, 1.74 | 1.91, 1.64, 2.07 |
| Stations' disks, bytes an edit | 2,024, 1,923, 1,915 | 2,023, 2,022, 1,917 | 2,035, 1,932, 1,926 |

Bytes are within 1% in the mean, and the stations' CPU is no higher. The call's mean time is 4% above the old build's, with
stamps or without. One more pair, with seed 71 and the default round trip, took 9.2 s before and 12.1 s now, with the same bytes and CPU.
These runs are too few and too noisy to show that the time is within 2%. That needs a quiet machine.

`downlink -results 100000 -shapes box,time` gives the same bytes with stamps as without: 53.9 and 54.3 a record on the link,
and 126.3 and 126.4 stored. With `-writers 500` they are 59.4 and 60.1, and 0.1 more stored. I had expected to change `rowpack`
and `nodebatch`. Both take a state's head and history as one value that they remember, so the stamp is paid once for each commit in a leaf.

## How it is checked
- `TestRandomEdits` in `record` draws any edits at all, with forks and copies. Every order of applying and merging must give
  the same bytes, which must hold what a model over sets of commits does. Each conflict must end when it is resolved. Old
  commits alone must follow a separate statement of their rule. The old model and its `TestRandomHistories` are unchanged.
- `TestRandomForks` and `TestRandomHistories` in `atlas` do the same on real trees, by commits and by diff, with renumbered
  twins, crowded records and pending views. They were replaced by versions that use the new model and every op.
- `TestWorkingOnSharesAgreesWithWorkingOnStates` in `settle` holds the crowded way against the ordinary one.
- 17 faults were put in on purpose. The tests caught the twelve in `record` and `settle` at once. The first in the pending view
  was missed, so `TestOverlay` got more cases, and it then caught four of those five. The last was in a guard that turned out to be needless.

The tests found one older fault: a crowded record listed a displaced null as a conflict, if it came after the last field
that was shown. Reading `ValueBefore` found another that restores would have caused. It took both values of a conflict that a
revert had brought back for edits of the value that had resolved it, and would have offered a combined list that dropped both edits.
