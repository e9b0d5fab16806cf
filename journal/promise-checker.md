# Checking the promises from outside

**Problem.** To say whether an answer is right, a checker must know which commits its root holds. Roots are opaque, peers
sync by themselves, and a killed call leaves its commit in doubt.

**Choice.** Every commit puts a marker record, so one range query gives a root's set of commits, and the model needs no
dots or logs. Asking `log` instead would trust the bookkeeping under test. Which concurrent value is shown depends on
peers' clocks, so the judge asks only for one order that explains all answers.

Partitions use the packet forwarder of the benchmarks, so they need no firewall. Power loss shuts down an ext4 image
without a flush, since a kill alone loses nothing that was written. Linux has one wall clock, so
clock jumps use a build with an edited `time` package; on separate machines they are real.

## Can it fail?

`go test ./tools/checker/judge` tells it 33 lies. Those are edited histories; `make mutants` runs broken builds. At be353fc
each was caught by its first seed, in 7.5 minutes for all, one at a time:

| Mutant | Violations that count | The first |
|---|---|---|
| The commit journal isn't fsynced | 215 | A head lost a commit (8) |
| Packs aren't fsynced (at 1061f9b) | 288 | A head lost a commit (8) |
| The loser of concurrent values is dropped | 21 | A conflict isn't listed (5) |
| An index entry keeps its old value | 11 | A record shows a field that it doesn't have (3) |
| An index query stops after 8 leaves | 17 | An answer lacks a record (3) |
| Every root is called fresh | 132 | A fresh root lacks commits (10) |

The first try missed two. **The false `fresh` passed three seeds of partitions**, most likely because they healed before
the smaller side gave up on the witnesses. So the first campaigns said little about promise 10. The `split` scenario, which
lasts until both sides have settled, closed that hole. Without the packs' fsync all three runs did fail, but only by a peer
that wouldn't start. Asking why turned up two real bugs; since they were fixed, the peers start and the loss itself shows.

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

## On separate machines

Ten virtual machines of two cores, in three sites with round trips of 50, 150 and 300 ms: six stations and eight boats,
driven as the [README](../tools/checker/README.md#on-separate-machines) says at `--pace 300ms`. A loss of power killed a
machine's programs and dropped its unsynced writes. It struck single machines, the coordinator, whole sites and all at once,
some during partitions. Clocks were set with `date -s`, by up to 10 days either way. The last two runs shared the machines
and their faults.

| Commit | Retention | Machines that lost power (times all at once) | Clocks set | Partitions | Commits merged | Records checked | Violations |
|---|---|---|---|---|---|---|---|
| e8d1ee7 | 30 days | 97 (7) | 50 | 12 | 3,636 | 11.3 million | 4: `log` hung |
| 7a61f76 | 30 days | 44 (3) | 40 | 2 | 3,568 | 11.4 million | none |
| 7a61f76 | 3 s | 44 (3) | 40 | 2 | 3,613 | 12.1 million | none |

With the fix, a full `log` took 2 to 10 s. No commit merged although its call had failed, so these runs, too, say little
about a loss of power between the fsync and the answer.

## With retirement, revocation and clocks

At 1061f9b, with the default flags:

| Seeds | Where | Faults | Commits merged | Failed | Time |
|---|---|---|---|---|---|
| 404-408 | `make campaign`, one at a time on a shared machine | 152 | 5,582 | none | 10.5 minutes |
| 511-524, but not the two with clocks | `run`, three at a time on 8 cores | 294 | 13,038 | none | 7.8 minutes |

Before that, seed 404 failed at 7959732: a boat that was told to swap with a revoked one exited 2. For a while the judge
accepted that. The product now exits 1 (a5449c0), and the judge again allows no `sync` to exit 2. It still demands that
such a swap fails.

## The last campaigns

They ran on virtual machines of 8 cores. At 9a31ea1, machine n from 3 to 13 ran
`checker campaign --first $((2000 + 10*n)) --seeds 6 --parallel 2`; at aa42c70, `--first $((3000 + 10*n)) --seeds 3 --parallel 3`;
at 8558bd4, `--first $((4000 + 10*n)) --seeds 6 --parallel 2`.

| Commit | Seeds | Faults | Commits merged | Failed |
|---|---|---|---|---|
| c44600c | 66 | not recorded | not recorded | 1135: a station's `sync` exited 1 after a split healed. Fixed by ed4d344 |
| 9a31ea1 | 66 new ones | 2,123 | 72,186 | none; no violations |
| 9a31ea1 | 1135 again, once | 53 | 1,340 | none |
| aa42c70 | 33 new ones | 1,084 | 34,428 | none; no violations |
| 8558bd4 | 66 new ones | 2,127 | 71,793 | none; no violations |

A seed doesn't fix the timing, so repeating 1135 says little; `TestASyncOutlivesAMoveOfTheHeadToAnotherRoot` forces that race.
In the 66 runs at 9a31ea1, 283,258 calls were answered, and 76.7 million records and 8.1 million conflicts were compared with
the model. 147 answers and 80,050 records could not be, as the checker never learned their root's or commit's past. 15 commits
merged although their call had failed.

At the end of seed 4104, with a retention of 3 s, a station took 4.5 s to exit 3 for each of several roots that no peer knew,
although the queries had `--timeout=500ms`. That is within what promise 14 checks. We did not find out why.

The bugs are in [bugs-found-by-faults.md](bugs-found-by-faults.md). Every failure of the first campaigns was the second
one there.

## The rest of the fault model

**Problem.** The campaigns above never met a hostile member, a writer with two histories, several forgetful witnesses, or a record
that outgrows a leaf. Each was a known exception or had only unit tests, without load or other faults.

**The list, drawn up again** from the documents at 8dc221c before reading the old one, had promises that nothing checked under
faults: that `fresh` is *true* unless the shore is split or mostly down; that `merge`, `keep` and `--sync manual` leave the head alone;
the last copy on a boat; readers and used tokens; the limits on records, and the line in an error; `log`, `history`, `--count` and `--stream`;
700 MiB; a deleted index. They now have checks, and the judge's tests tell it 46 lies.

**Choices.**
- The hostile member takes over an existing peer's key and address. A new member would be no witness, coordinator or custodian of anything yet.
  It makes wrong chunks by fetching the true answer and damaging the bytes, so it follows changes of the protocol by itself.
- New faults come on top of a seed's old ones, from dice of their own. Drawing from one longer list would have made each old fault rarer.
  The price is time, so a seed plays only one of the seven long trials.
- A clone gets its note by our putting the file back, and the run stops unless both copies then write as one writer. A mount namespace
  for each peer would be truer, but would keep the other peers' disks mounted through their loss of power.

**They can fail.** Each is `checker run --seed 1 --rounds 0 --only NAME`, against the product of 8dc221c:

| Fault | What it showed |
|---|---|
| `hostile-boat` | Honest boats that had built on one of two twins lost those ancestors (7, 8), and one could no longer sync (15) |
| `clone` | One copy's `sync` exited 1 for good (15), and `merge` left its commit out (12) |
| `clone-split` | The same, and other boats' heads lost commits (7, 8) |
| `amnesia` | 24 roots were wrongly called fresh (10) |
| `pile-up` | Three of four boats' `sync` never ended (14) |
| `full-query` (`--rounds 3`, with `pause`) | Queries exited 1 (15) |
| `late-tag` (seed 4) | `sync` said nothing, and the root was gone |
| `hostile-station` | Nothing, but stations went from under 100 MiB to as much as 616 |

At 4f8f364 the mutant that skips a run's signature was caught 234 times by its first seed, and the false `fresh` 104 times.
The other five mutants were not run again.

**What else they found**, as the fixes for those came in:

| Build | Seed | Violation |
|---|---|---|
| 94afa11 | any with short retention | `history` on a boat exited 3 once old roots were collected. After a first fix it exited 0, and left most edits out without a word |
| 94afa11 | 7, 8 | A boat that carried a run which can never settle, signed with its own key, could not sync again |
| 031e7cf | 1, `clone` | `history` left out the edits of one branch |
| 0204d7c | 3, `clone` | A commit settled before the branch that it built on, so a root showed a replaced value |
| 9104a01 | 20 | `verify --commits` on a healed station exited 3, for nine commits that it had written itself and that `log` listed elsewhere |

**Mistakes of our own.** The first `amnesia` could leave all custodians of a segment on the far side, so its commit never settled; that
split is now the fault `halves`. `history` was asked about a record that nobody had written, and `at-anchor` once drew its own boat as the other one.

**The first campaigns with them**, by `checker campaign --parallel 4` on 12 cores that others were also using. A seed took 104 to 340 s,
so the aim of 150 s on 4 cores of its own is probably missed; that was not measured.

| Commit | Seeds | Faults | Commits merged | Failed |
|---|---|---|---|---|
| efb6f94 | 200-211 | 473 | 19,655 | 201, 206, 209: a station's first query after its disk filled exited 1, with the error of a write to a pack (15). 210: a boat whose station answered `sync` with garbage exited 1, and tried no other (15) |
| 31e6923 | 212-219 | 281 | 12,485 | 215: that query again. 218: five syncs that needed segments beyond `halves` outlasted their timeouts by 90 s (14) |

No answer was wrong and nothing was lost. Those three bugs were open when this was written, and so was the failed `verify --commits`
of seed 20, which these 20 seeds didn't repeat. The query and the `verify` have [since been fixed](bugs-found-by-faults.md).

## An independent campaign, which failed

It was run independently of the authorship of the product and the checker, as root on one machine of 32 cores, with a load of 30 to 70:
`checker campaign --first 7001 --seeds 56 --parallel 7`, and then `--first 7101 --seeds 52 --parallel 8`. No seed was run twice.

| Commit | Seeds | Faults | Commits merged | Failed |
|---|---|---|---|---|
| 151088d | 7001-7056 | 2,120 | 86,504 | **7003, 7007, 7056** |
| f04d9da | 7101-7122 | 814 | 33,261 | none |

| Seed | Promise | What happened |
|---|---|---|
| 7003 | 15 | After two swaps and a call at a station that had been cut off, every `sync` of a boat, and every query of its head, exited 1. The run ended there, so it also had no final root (16). A unit test that defers the other boat's writer gave the same error |
| 7007 | 14 | In `hostile-station`, with the coordinator hostile, a `sync` hung for 94 s, although its commits had settled within 18 s |
| 7056 | 14 | The same trial, again with the coordinator, and three syncs hung. Probably the same cause |

No answer was wrong and nothing was lost. At 151088d, 332,078 calls were answered, and 119.6 million records and 7.7 million conflicts were
compared with the model; 248 answers and 497,479 records could not be. All 1,422 forged commits were refused. 14 commits merged although their
call had failed. Among honest members no peer used more than 571 MiB. Half the seeds took under 150 s, and the longest 299.

f04d9da [fixes both causes](bugs-found-by-faults.md). **Its campaign is not a full one**: it was stopped once the product had changed again
(5443211, aa545a4). The histories of the eight seeds that were under way, 7123-7130, broke no promise as far as they went. It played
`hostile-station` only three times, where 2 of 8 had failed before, and the first bug had shown in 1 seed of 56. So the regression tests say more about
those fixes than these seeds do.

At 5443211, `make mutants` caught all seven broken builds, each by its first seed:

| Mutant | Violations that count | The first is of promise |
|---|---|---|
| `skip-journal-fsync` | 122 | 8 |
| `skip-pack-fsync` | 186 | 8 |
| `drop-concurrent-value` | 17 | 5 |
| `skip-index-update` | 143 | 3 |
| `cut-answer-short` | 18 | 3 |
| `stale-as-fresh` | 113 | 10 |
| `skip-signature` | 448 | 27 |

The same person reviewed two changes to tests, against builds that were broken on purpose:

| Change | Finding |
|---|---|
| The judge's `History.Foreign` (4c487d1) | As strict. The checker's own runs never set it. In `tools/scale` it tells roots apart only by the voyages that their markers show; made to tell all roots apart, it fails that tool's test. One gap: a settled root that a probe first sees in a query, after a `sync` that failed, may not have its voyages read, and is then not compared with those that have |
| The message in `TestAWrongShippedCopyIsFoundAndMendedUnread` (fe4475f, 795abcf), since replaced by `TestAWrongCopyIsFoundAndMendedUnread` | As strict: it ships the same wrong frame, and fails if arrivals are not checked at all. But its segment is one leaf, so it passes if only segments are checked, and not frames. It also passes if the check doesn't call `Damaged`, and it sends nothing among the compressed deltas |

## A second independent check, which also failed

This too was run independently of the authorship of both. Machine n of ten, with 8 cores each, ran
`checker campaign --first $((8001 + 6*n)) --seeds 6 --parallel 2` as root, and then the same from 8101 on a newer commit. No seed was run twice.

| Commit | Seeds | Faults | Commits merged | Calls answered | Records checked | Answers that could not be | Failed |
|---|---|---|---|---|---|---|---|
| 5443211 | 8001-8060 | 2,244 | 87,066 | 340,035 | 117.0 million | 294 | **8010, 8039, 8040** |
| 11f8728 | 8101-8160 | 2,303 | 96,646 | 367,912 | 141.6 million | 315 | **8124, 8130, 8137, 8152** |
| 7ceebd8 | 9201-9227 | 1,025 | 41,482 | 158,453 | 56.1 million | 98 | none |

| Seed | Promise | What happened |
|---|---|---|
| 8010 | 7 | In `clone`, for about a second, settled and fresh roots held a commit without the branch that it built on. 77b0478 is meant to fix that |
| 8039 | 15 | A station's query exited 3 for a root that a boat in reach held. 1bb95d1 is meant to fix that |
| 8040 | 17 | A station with an empty disk was still checking its share 90 s after the last fault. The run ended there, so it had no final root (16) |
| 8124 | 15 | A tagged root was collected, against promise 30: the boat's clone had tagged another, which withdrew the claim |
| 8130, 8137 | 7, 8 | In `clone-split`, after `commit --root` on the other side's settled root, the head lacked that side's branch for a moment; once on a boat and once on a station |
| 8152 | 14, 15, 17 | In `amnesia` all three forgetful witnesses drew an empty store. That destroyed every copy of some segments and of some commits' runs, so copies never became whole, and calls failed or hung |

The last is beyond [the bounds](../tools/checker/PROMISES.md#what-no-one-promises), and so a fault of the checker: `forget` must not empty three stores
at once, and since e21481c it doesn't. Its hung calls were the product's fault. The others are in [bugs-found-by-faults.md](bugs-found-by-faults.md).
**Only the row for 7ceebd8 has the fixes that came after 11f8728** (77b0478, 1bb95d1), **and it is not a full campaign.** Another person who wrote
none of the code ran it on one machine of 32 cores (`--first 9201 --seeds 32 --parallel 8`), and stopped it at a deadline. Seeds 9228-9232 were
under way and are not counted. Their histories broke no promise as far as they went, except that four had no final root yet (16). The 27 seeds played `clone` three
times and `clone-split` four, and the bugs that those fixes are for had each shown in 1 seed of 120. So this does not show that they, or the others, are gone.

Power was also cut [on separate machines](../tools/checker/README.md#on-separate-machines): six of two cores, in three sites, each with a
station and a boat, driven for about seven minutes at `--pace 300ms`. It struck one machine, two, or all. There was no added delay, no
partition and no setting of clocks.

| Commit | Machines that lost power (times all at once) | Commits merged | Records checked | Violations |
|---|---|---|---|---|
| 5443211 | 31 (2) | 4,499 | 20.3 million | none |
| 11f8728 | 30 (2) | 4,327 | 19.4 million | none |

Every answer could be checked, and no log has a panic. Once more, no commit merged although its call had failed.

## A large profile

**Problem.** `8de336e` published indexes built from incomplete rows, and no campaign noticed. The checker's commits had at most 4,000
records and settled in milliseconds, so no builder was ever late, and no fault came between two stages of one round. And the judge's
model takes kilobytes a record.

**When to strike.** The stages could be read from the coordinator's log or metrics, but the rounds are to be replaced, and a checker
that knows the stages only tests the ones that it knows. A fraction of the elapsed time would drift with the machine's load. So the checker reads
the stations' CPU time in `/proc`. Two commits of 100,000 edits take about 8 s of it, and 1.3 to 2 s from the first stage to the root.

**A wrong guess: that a pause would do.** The first `straggler` stopped the busiest station for 4 to 6 s and then killed another. In three rounds
it caught nothing, although each had a hedge. The log suggests why: in two the paused station was then given up as silent, and in the other it was the coordinator. So now
the straggler crawls, and goes on answering, and it is never the coordinator.

**The judge** takes the records in 101 shares by id, eight at a time, and then checks that all shares agree on one order of commits. For one history of
6.8 million records read, on 8 cores, it took 35 s once the filters were made cheaper. Nearly half of the CPU went on looking for records that an answer lacks, probably in
misses of the processor's cache. Taking 128 records through all the answers at a time brought it to 27 s, of which 8 are the reading of the file.

Each run is `checker run --profile large` on 8 cores of a machine that had other work:

| Build | Seed | Records checked | Time | The checker's memory | Verdict |
|---|---|---|---|---|---|
| f704318, which has the bug | 1 | 11.6 million | 308 s | 7.1 GiB | Caught, by promises 3 and 4. In the third `straggler` round at the latest, a box had 18,308 records by the index and 18,341 by a scan |
| With the hedge reverted and the sums added | 2 | 13.8 million | 330 s | 7.3 GiB | No violation |

No peer used more than 578 MiB. The checker's own peak comes once the peers have ended. One seed of one is little evidence of how often the bug would be caught.
The mutant `incomplete-rows` stands in for it from now on. It needs no fault, so it shows only that the answers are checked, and not that the faults land where they should.

**What else it found.** `history` on a boat took 96 s, and exited 0. It seems to wait out its whole `--timeout` for a root that only some stations have
collected. At 6495e7a, a query of a root that had been collected likewise took its full 90 s to say so. That is within what promise 14 checks, but twice is a hung call. The large
profile always has such roots, so it gives `history` 2 s and lets it fail.

## Two failed seeds that were the checker's fault

| Seed | Cause | Now |
|---|---|---|
| 31020 | It failed again in the same way. The cloned boat's clock was ten years ahead. The checker's clocks don't date files, so the boat deleted as stale the note that had just been put back, and rightly began a new writer | The note is dated beyond any clock, and the seed passes. A run still stops unless the writer forks. Another peer with such a clock could still delete a note in the moment before the checker reads it |
| 31027 | Its history was not kept, so this is inferred. A put, a delete and a patch of one record, and then a line that isn't JSON, make the product name line 4 and the judge expect line 3. Both are bad, and the contract doesn't say which is named | The line must be the first bad one of some kind. That is now also demanded of commits that patch or delete, where any line used to do |

## Mixed versions, and the loss of every copy

Each of these is `checker run --rounds 0 --only none`, with `--older` and `--binary`:

| Older | Newer | Verdict |
|---|---|---|
| 42b709d | 6495e7a | A tagged root was collected, which is a known bug of that upgrade |
| 42b709d | f704318 | The older build's `repair` never ended on an upgraded folder |
| f704318 | The first with versions | No violation, in two seeds |
| The first with versions | The same | No violation |

`total-loss` is no trial among the seven, because nothing can follow it. It comes after the end has been recorded, so the rest of a run is judged as strictly as before,
and only `fresh` is excused afterwards. At f704318 it took about 35 s, and every call ended. The fleet did not recover in that time: 35 of 41 syncs handed over, but could not settle.

## The first campaign with them, which failed

`checker campaign --first 41004 --seeds 6 --parallel 2`, with f704318 as `--older`, ran from prebuilt binaries, on 8 cores of a machine with a load of up to 60. The build had the sums,
the versions and the new import, but not the fixes to custody and queries. The four seeds that passed took 111 to 160 s. **Both that played `total-loss` failed**, by promise 14. No answer was wrong.

| Seed | What never ended |
|---|---|
| 41006 | A boat's `sync`, while the coordinator's rounds failed 47 times. Probably each new round counts as progress. At 16dddda a station's `sync` was again still waiting after 47 s, with a timeout of 4 s |
| 41008 | `query --scan` of the lost root, on two stations with empty stores, where old roots are soon collected. Boats exited 3 in 2 s. The cause is not known |

Both are [fixed](bugs-found-by-faults.md#a-query-of-a-partly-lost-root-never-ended) now. The campaign also showed a hole in the checker: in that build 93 of one seed's 98 imports exited 1, and no seed failed for it, as imports were made only
where any call may fail. The visit `tour` now demands `import`, `diff` and `keep`, and fails on that build.

With the sums, `skip-index-update` was missed by two seeds: in the one that we looked at, the product refused to settle, so no answer was wrong. It and `incomplete-rows` now turn that comparison off,
and at 02369f4 each was caught by its first seed, 21 and 48 times. So were the other six, at 16dddda.

## `total-loss` after those fixes

With the new shore, on a machine with a load of 20 to 50, it was played 25 times on 20 seeds, 11 of them with short retention. Seeds 41006 and 41008 were also run whole,
and two more with three rounds. The rest were `--rounds 0 --only total-loss`. Every call ended, and no answer was wrong. In the eight histories that were kept, the slowest call
after the loss took 16 s. The trial seldom meets those two faults, though: before the fixes, the same shore passed 41006 whole, and both seeds without rounds.

One of the 25 stopped, because nothing was lost. In seed 41028 the spared station had every commit, and the fleet rebuilt the lost segments from them. A station keeps for a while what it takes in
a call, and the boat that wrote the doomed commits called at any. When it was made to call at the spared one, 1 run of 3 stopped in the same way. It now calls at one that is emptied, and
none of 8 did. The run still stops if nothing is lost.

## Three changes to the checker, held against f704318

| Change | As strict as before? |
|---|---|
| A clone's note is dated beyond any clock | Yes. A note's date decides only whether it is deleted as stale, and the run still stops unless both copies write as one writer |
| An error may name the first bad line of any kind | Not quite. It was stricter for commits that edit existing records. But where one line had been demanded it allowed two, and it excused malformed commits that must be refused anyway. Now the first line that is bad by itself is the only one allowed, if there is one, and no malformed commit is excused. The judge's tests tell both lies, and the histories of 41006 and 41008 get the same verdicts |
| Two mutants also turn off the comparison of sums | Yes. f704318 had no sums, and the promises that count as catching them are the same. `skip-index-update` now spares the conflicts range, so it is if anything harder to see, and its first seed caught it 11 times. With only the comparison off, `TestSumsShowWhatWentWrong` fails, so that stays tested. `incomplete-rows` is new, and was not run again |

## Sync with filters, `--no-wait` and `recompute`

The list was drawn up again from the documents at 769e5b5. Nothing under faults used `sync FILTERS`, `sync --no-wait`, `recompute` or the new
comparisons. They come on top of the old steps and faults. A request to recompute has no marker, so the judge can't see whether a root holds it. Excusing
promise 2 for the rest of the run would have been simplest. Instead the checker commits on the recomputed root, and only sets between the request's past and that commit may have a second name.

The judge's tests tell ten more lies. The new mutant `early-hand-over` was caught by its first seed, and so was `stale-as-fresh`, 80 times, at d110210.

Seed 51012 passed with six rounds at d110210. `checker campaign --first 51021 --seeds 6 --parallel 3`, with f704318 as `--older`, then ran at 769e5b5 on a machine with a load of up to 26.
No answer was wrong among 23 million records. **Seed 51021 failed**, by promise 14: after `total-loss`, `repair --timeout 2s` on an emptied station was still running after 92 s.
The cause is inferred, as no stack was taken. The station had about 550 retained roots, most of them partly lost. A repair pass goes through them all, with its own timeout
of 5 s and up to 2 s of rest after each, and `repair` first queues behind the pass that is under way. In a shorter run, three emptied stations were still at the head and its commits after 22 to 32 s.

## A sequencer that is lost in the middle of a large epoch

`checker run --profile large --only sequencer-crash,sequencer-stop --rounds 4 --records 400000 --seed 51001`, at d110210, had no violation. The `built` lines show what was done again:

| Fault | The epoch afterwards | Segments of documents that were built again |
|---|---|---|
| Paused for about 13 s | Finished under its name by the next in line | 10, as many as the sequencer had built |
| Paused for about 11 s | Taken over, and **then built again whole** under another name | 10 at first, and then all |
| Power lost, back within 3 s | Finished under its name | None that were logged before. The sequencer's own share was not yet done |
| Power lost, back at once | Finished under its name | 2, where the sequencer had built 1 |

In the second, the old sequencer resumed half a second after it was replaced. It took the lead back, and failed its epoch at once, as a fetch had timed out during the pause. That cost about a second here.
A whole large seed, 51002, passed at 769e5b5, with 16 million records checked. Both of its sequencer's faults left the epoch its name.

`TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime` holds an epoch in its last stage, so it always takes this path. It fails if the rebase
is not told of the tip, and if the backup is ignored. In both cases the root was still right, and the epoch was built twice.

## Replaced tests, held against their earlier forms

| Change | As strict as before? |
|---|---|
| `total-loss` hands its commits to a station that is emptied | Yes. Only the set-up changed, and the run still stops if nothing is lost |
| The line that an error names | Yes. A line that is bad by itself is again the only one allowed |
| The hostile station follows the sequencer | Yes. Without that it would get no work. It answered 4 and 20 orders with garbage in the two turns that were looked at. No run demands that it gets any |
| `TestAStationThatAnswersGarbageIsPassedOver` | Yes. It has the same checks, still goes on until the rogue has had work, and has two more kinds of garbage. Malformed covers moved to the tests of mangled offers and reports |
| `TestACallWhoseEpochsKeepFailingRunsOutOfTime` | Yes, with the same limits. It hangs, and so fails, if a station never says that a call is waiting |
| `TestMangledRequestsCrashNoStation` | Stricter, as a request that isn't decoded now fails it. `build` is gone, and `TestMangledOrdersCrashNoOwner` takes its place |
| `TestForgedCommitsAreRefused` | Yes. Two methods that are gone gave way to their successors. It now tries six more |
| `enlist` waits until the stations have caught up | Yes in what is asserted. But no test that uses it now meets a rogue while a station is catching up |
| The test in `askers_test.go` counts votes | Yes, and it also fails if it counts none. With a vote for each call it fails: 32 votes for 32 calls |
| `TestASmallRoundCostsABystanderLittle` counts votes | Yes, but nothing showed that the count could move. Now it must, for the sync that is asked for |
| The simulator's calm grows with the backlog | **No:** an idle fleet could stall for that long too. With ten minutes, 12 of 600 seeds fail, so some allowance is needed. Now each further ten minutes must be earned by five of work on the cores |
| At most two recomputations a seed | **No,** and it was not needed: 600 seeds pass at the old rate. Seeds now have both |
| Skipped rows cost less | Yes. It changes only modelled time, and a job that fails as too early no longer costs half |
| Twins only on idle boats | It is less load, but rightly: a boat in mid-call can't hand in the twin that the other waits for. Not run again |
| A fetch fails at once if all custodians are down | Yes. The product does that too (`hopeless`). It also does so after any failed search, which the simulator leaves out |
| A replaced seeded bug | Can't be told: the history has only additions. Two bugs in resuming pulls are [known to be caught late or never](simulator.md#can-it-fail) |

Three stricter rules for the calm were tried first, and each failed sound seeds: a call or a root in every ten minutes (9 of 1,000), or else a job (2), and busy cores in every
minute (6). In the traces that were read, one sort, one epoch or one pull of a huge backlog took that long. With the last rule and the old rate of recomputations, seeds 1 to 1,000 pass.

## `gc` and `repair` on an emptied station

Seed 51018 broke promise 14 too: after `total-loss`, `gc` on an emptied station was still running after 92 s, with about 700 retained roots. The first guess was a vain wait
for each root. It was wrong: a `gc` on another station ended with status 0 after 91 s. Stacks, taken every 3 s in `checker run --seed 51018 --only kill,total-loss`, showed `findSurplus`
fetching the roots' top trees one request after another, and resting four times as long as each took. They are now fetched first, by levels and 16 roots at once. What is freed is decided as before.
Refusing to collect while top trees are missing was not tried: in a large fleet a collection often hears of new roots, and might never get to run.

| Rounds | Roots settled | `gc` on emptied stations |
|---|---|---|
| 4, before | 110 | 6.9 to 30 s |
| 14, before | 280 | 25 to 43 s |
| 14, after | 220 | 1.6 and 3.5 s |
| 30, after | 700 | 4.2 to 5.6 s |

The `repair` of seed 51021 was **not reproduced**, so its cause is still inferred. The stacks did show that a look spends about 25 s on a head that is partly lost, before it comes to older roots.
Now the background look leaves off its older roots for a repair. The repair doesn't rest between roots, waits no longer than the caller's timeout, and skips the older roots until the heads are whole.
The longest `repair --timeout 2s` since then took 17 s, and ended with status 3. One that can rebuild hundreds of older roots still does so one by one, with a look after each.

## The final root was chosen before `sail`'s commit had settled

Seeds 52061 and 52062 broke promise 11, and 52056 promise 16. The checker was wrong. The commit that `sail` leaves behind is the only one that no final `sync` waits for,
and a custodian offers it only after 5 s or more. In the stations' logs, a run of its size settled 8.0, 7.4 and 11.1 s after the hand-over, which was 1.2, 0.4 and 0.8 s after the last final `status`.
In 52056 the markers were then read at that newer root, and never at the final one. Nothing promises more: a fresh root holds what earlier fresh syncs returned,
and `all_copies` allows for commits that are handed over but not settled.

Before the final syncs and `repair`, the checker now reads one station's markers every second until the commit is there. It makes no other call meanwhile.
After 90 s, its usual bound, it records a failure, which stands even if the commit settles later. The judge is unchanged, and still requires the commit in the final root.

| `--only sail --rounds 1`, built with an `inboxAge` of | Old checker | New checker |
|---|---|---|
| 20 s | The one run broke promise 11, as those seeds did | 5 runs passed, one of them after 23 reads |
| 500 s | Not run | One run recorded the failure after 90 reads; in 4, the first read found the commit |

So in most of these short runs the commit settled without the inbox, and `sail` tests the inbox in only some. The mutant `early-hand-over` was missed by seed 1 and caught by seed 2, under promise 11.
The three seeds were not run again in full.

## The campaigns on epochs
Each ran on virtual machines of 8 cores, with `f704318` as the older build.

| Build | Ordinary seeds | Large seeds | Failures |
|---|---|---|---|
| The first epochs | 36 | 4 | None |
| Just before `168df6f` | 51000 to 51035 | 4 | 51018 and 51027: `gc` did not end in time. The first is explained above, and the second was not looked into |
| `bc7a19e` | 52000 to 52063, and those two and 51021 again | 52100 to 52109 | 52056, 52061 and 52062, which were the checker's fault; 52017, where [a hostile station held up calls](attacking-the-epochs.md#hostile-messages) |
| `9506a4f` | 54000 to 54063, with 2,845 faults, and those four again | 54100 to 54109, with 221 faults | **None** |

No seed had a wrong answer or lost a commit. A seed does not replay exactly, and the fault of 52017 showed once in 64, so the last row is weak evidence that it is cured.
Seeds 53414 to 53416 at `bc7a19e`, and 53425 to 53427 at `6c932bd`, were run as a separate check of the documents' promises, and passed.

## Roots that are returned before their segments are copied

**Problem.** A root is now returned while its new segments are on one disk. That lasts a second or two, and the faults above strike at random, so they
said little about it. They also never read an intermediate root beyond its markers.

**How the check was kept independent.** It was written apart from the change, and the judge still shares no code with the product. The list below
was drawn from the design's five promises, the command line's contract and the conditions for background copies. The product's code was read to speak
its protocol, to diagnose failures, and to look for weak places, which is how `window-recompute` came about. No limit, timing or check was loosened or replaced.
A seed that failed was not run again: the fix was tried on new seeds. The fixes for 60003, 60013 and 60042 below were written together with the check, and have had no separate review.

| What the change could break | Checked by |
|---|---|
| A returned root stays readable, intermediate ones too (1, 15, 57) | Every window |
| A replay gives the published bytes, and indexes that equal the documents (2, 4) | The root is read by a scan and through each index, against the model |
| A query of a lost segment waits or fails, and every call ends (3, 14) | Queries throughout each window; `total-loss` |
| Commits are on two disks, in two sites, before anybody is told (5, 11) | `window-lost`, `window-site`, `sail` |
| A replay needs nothing that a process remembers | The sequencer's loss of power; `window-blackout` |
| An old, empty, damaged or full disk is not taken for a copy (17, 20) | The four windows of those names |
| Collection, tags, rebalancing and retirement spare what a replay needs (21, 30) | `window-collect`, `window-join`, `window-retire` |
| A recomputed root is as safe as any (53) | `window-recompute` |
| `all_copies` is true only with the copies made, and the lag returns to zero (58) | `verify --all-copies` after each window; every wait for calm |
| False copies, hints, claims and requests for replays cost only time (27) | The hostile station, whose tally must show the hints and the requests |
| The lag is bounded under load; a replay costs in proportion to the commits since | **Not checked here** |

**Do the faults hit?** The victim is paused as soon as `sync` exits. In all 81 windows of the runs that ended, its log showed that it had just built segments. After 63
of them commits were replayed, and after 72 either that happened or its jobs were done again. Those runs had 321 replays in all.

**What they found**, on one machine of 32 cores with a load of 30 to 85. No answer was wrong, and no commit was lost.

| Seed | Promise | What happened | Now |
|---|---|---|---|
| 60003 | 14, 15 | No root settled for 90 s. A job asked a wiped builder for a lost segment twice a second, and each empty answer counted as progress | Fixed: "Don't count an empty answer to copy as progress" |
| 60013 | 14, 15 | A recomputed root could not be replayed from any base that a station asked for | Fixed: "Replay a recomputed root from the first commit" |
| 60022, 60025 | 14 | After `total-loss`, syncs with a timeout of 2 or 4 s ran for over 92 s. Each epoch took 6 s to fail, and then its calls were halved | Mostly fixed: "Get to a replay sooner, and from a base that is whole" |
| 60033 | 14 | The same, although halved epochs now failed at once. Each new batch still waited 6 s | That first fix was dropped for the one above |
| 60006, 60011, 60021 | None | Calls stood still for 20 to 62 s, while each replay took under 0.2 s. After a restart nobody asked for one for 20 s, and one from a base with lost segments waited 20 s more | The same commit is meant to cure it |
| 60042, 60044 | None | With that commit and a silent builder, calls stood still for 26 and 64 s. Replays came 9 s apart, as each of their two surveys waited for it | Fixed: "Don't ask a station that is down whether it has a lost segment". In seven such windows since, the slowest required `sync` took 14 s |
| 60044 | 14 | After `total-loss`, one `sync` again ran for over 92 s. Halving 40 calls takes 16 s, and a call that the sequencer keeps for 3 s counts as moving; that cause is inferred | **Open** when this was written |

We first blamed the long waits on copies that give way to calls. A build that logged those waits showed none over 7 s.
Seeds 60005, 60008 and 60009 stopped because the hostile station's new messages were malformed, which its tally showed.

Seed 60053 stopped because a new check demanded that the hostile station be asked for a copy. The product may pass over a station that talks garbage, so that is now counted, not demanded.

| Whole seeds, with `a6994b8` as the older build | Product | Failed |
|---|---|---|
| 60001, 60002, without windows or an upgrade | As first written | None |
| 60020 to 60023 | With the fix for 60003 | 60022 |
| 60025, 60026 | And that for 60013 | 60025 |
| 60040 to 60044 | "Get to a replay sooner, and from a base that is whole" | 60044 |

Six shorter runs and a large one of 300,000 records, which had no replay, passed after that; only two of them had the last fix. **This is no full campaign**, and the large profile has no windows.

The mutant `replay-nothing` was caught by its first seed, and so was `skip-copies`. A segment is named by its hash, so such bugs give no wrong answer, and failed calls count as catching them.

| Changed test | As strict as before? |
|---|---|
| The attack tests name `copy` for `ship`; a report of nothing for a receipt of nothing | Yes. But none of them mangles a request for a copy or a replay |
| `TestAWrongCopyIsFoundAndMendedUnread`; how tests find a frame to damage | Yes |
| Two tests that demand that no root was rebuilt | **No.** They were unchanged, but a replay hid the loss. They now count replays too |
| `TestASegmentWithNoCopyLeftIsRebuiltFromTheCommits` accepts a replay | For the promise, yes. Only a lone station's rebuild is still tested |
| `TestACustodianIsSentOnlyWhatHasChanged` for the test of segments that join | **No.** It covers one edit, and no join or split |
| The simulator excuses a small epoch that needs a lost builder's segment | **No.** The product is weaker there by design: such calls are offered again |

## Two seeds after the recovery from a loss

Both ran on `429eac9`, side by side on a busy machine, and once each. Seed 61002 passed. **Seed 61001 failed.** No answer was wrong, and no commit was lost.

After `total-loss`, four syncs ran until the checker killed them, 92 to 94 s after they began (promise 14). So "Keep a small call that came back from counting as progress" has not cured what seed 60044 showed.
The sequencer's epochs failed five times a second for over three minutes, with up to 52 calls in one, as no peer had some chunk. We guessed that a call which waits
behind all that halving, and has not yet come back once, has no reason to give, and so counts as moving. That was not the cause.

## The campaigns that found the stuck large lane

| Commit | Seeds | Failed |
|---|---|---|
| 655c2b9 | The 41 that finished, from 62000 on | **62005, 62013, 62021, 62024, 62049, 62060** |
| 76fc7ff | 60044, 62005, 62021 and 62024 again | **62005, 62021, 62024** |
| 76fc7ff | The 22 that finished, from 63000 on | **63044, 63052** |
| d904235 | 61001, 62005, 62021, 62024, 62049, 62060, 63044 and 63052 again, whole and once each, without an older build | none |

Every failure was of promise 14. No answer was wrong, and nothing was lost. In 62013 a `gc` was paced for 85 s, which 0e9c4ae is meant to fix; that seed was not run at d904235.
The others were syncs after `total-loss`. Giving back small calls (f0b8f90) didn't cure them, and d904235 [fixes the cause](bugs-found-by-faults.md#large-calls-waited-for-a-lost-segment-and-were-told-that-they-were-moving).
Its eight seeds had 360 faults and merged 17,014 commits. **They are no full campaign.**

## A separate check of the changes for a large fleet

It was made apart from those changes, from the design, the documents and the diff since `429eac9`. The checker was not altered, and each seed was new and ran once, without an older build.

| Commit | Run | Result |
|---|---|---|
| 48dca45 | Seeds 65001 to 65004, whole: 150 faults, 11,774 commits and 47,819 calls | Passed. 52 answers could not be judged |
| 48dca45 | Seed 65005, with only `blackout` (three) and `window-blackout` (four): 13 replays | Passed |
| 974a1b6 | Seed 65006, with three rounds, two windows and no trial: 18 faults | Passed |

**This is no full campaign.** Only one seed played `total-loss`, and fleets of six stations never meet the slack or the wider broadcast tree.

Reading the changes found no way to a wrong answer or a lost commit. It did find these:

| Found | Now |
|---|---|
| A witness announced a root that it learned after a later one, and a busy follower keeps only the last announcement | Fixed in 1a7364c |
| For a minute after any replay fails, large calls are told that their lane is stuck although another replay moves | **Open**, as an exception to promise 56. To trust such a replay might bring back the syncs that hung after a total loss |
| A false answer to `holds` makes its station a builder, whose copies are stored unread | No new power, as any station could already send such hints with a vote |
| During an audit, heads that can't be mended are tried again after a second, where the pause used to grow to eight. Each try may ask all stations | **Open**, and not measured |

| Changed test | As strict as before? |
|---|---|
| The choice of the station that keeps its segments (0aca22e) | Yes. Only the set-up differs, and it still demands segments on one disk |
| What a founder drops (02063f6) | Yes, and mostly stricter: about two fifths must go, not one |
| The segment that `verify` names (b858649, ae81499) | Not by the first commit, which tried until it passed. With the second, yes, though the first call has 10 s in place of 2 |
| Ports in turn (cd2a26f) | Yes. No check changed |
| The wait for a broadcast (e91217b) | **No.** The test supplied the limit itself, and passed with none in the product. Mended in 5378c6f |

## The campaign at d53381a, which failed one seed

| Commit | Seeds | Faults | Failed |
|---|---|---|---|
| 72cd14d | 66000 to 66019, on one machine | | **66000** (promise 17), [since mended](bugs-found-by-faults.md#a-station-whose-clock-had-gone-back-was-not-whole-for-minutes) |
| d53381a, with extra logging | 66000, six times, as it had failed about one time in three | | none |
| d53381a | 67000 to 67059, on 15 machines of eight cores | 2,878 | **67018** (promise 14) |
| d53381a | 67500 to 67509, of the large profile | 211 | none |
| d53381a | 68001 and 68002, run independently of the changes | 82 | none |

No answer was wrong, and no commit was lost. The 70 seeds from 67000 on merged 190,874 commits.

**Seed 67018 has [since been mended](bugs/other-replays-hide-a-stuck-lane.md).** After `total-loss`, three syncs were killed 92 to 94 s after they began. That used to happen in one seed of eight, and now did in one of 60.
This is from the sequencer's log; the calls were not traced, and the seed was not run again.

- Stations were refilling their old roots, and the sequencer ran 463 small replays in one minute. Only three failed.
- Every replay that moves counts as making the large lane's lost segments again, whichever root it is for. And each one that succeeds ends the minute of doubt that a failure starts.
  So [the lane](bugs-found-by-faults.md#large-calls-waited-for-a-lost-segment-and-were-told-that-they-were-moving) was probably never said to be stuck.
- Counting only replays of the head would be wrong, as the head's lost segments are often made by replaying older roots first. A job's report should name the segments that it lacks, so that only
  a replay which leads to those counts. That could take the place of the minute of doubt.

The last changes were also read independently, which found two faults that cost only time or old trees. Both are open.

- With two of five witnesses silent, asking whether most have collected a root waits 1.5 s for each 16 roots, and gives none up. With 320 old roots, repair stood still for 30 s.
  `MostHaveCollected` should leave out the witnesses that are down, and say no at once if too few are left.
- In a fleet of two, "most of the other witnesses" is one station. If its clock has jumped forward, one gap makes the other give up older roots that are whole, unless they are tagged.

The same reading found the test of 88f484b as strict as the one before 93f77d9, taken whole. Its case `silence` alone catches a job that is never overdue less often: in one run of nine, against six.

## Every promise, while the known bugs were being fixed

This check was made apart from the fixes, against [the full list](../tools/checker/PROMISES.md). Every peer was its own process, on one machine of 32 cores that others
were using. The load is the minute's average as a run ended. No seed was run twice. **No query gave wrong records and no saved commit was lost, but promises 14, 29, 59, 61, 74, 76 and 81 broke.**
The tables say what was so at the commit that they name, and not what has been fixed since.

### A second recorder

It is not in this repository, and shares no code with the product or the checker. Six stations and four boats make calls of every kind for three minutes, by the command line and HTTP, amid
kills, pauses, cuts and old and empty disks. `retention` keeps roots for 4 s, `large` has 120,000 records, and `loss` empties four disks at once. `churn` adds `resolve`, joins, retirements,
failing writes and power cuts of many. A call is late if it exits 3 over 2 s after its timeout.

| Commit | Seed | Profile | Load | Calls | Faults | Broke |
|---|---|---|---|---|---|---|
| f41dc90 | 100-103 | four | 28 | | | Did not start, as a tool was missing |
| 98633f2 | 104 | mixed | 76 | 3,926 | 40 | A (2), one late call, not traced |
| 98633f2 | 105 | retention | 79 | 2,768 | 41 | One late call, not traced |
| 98633f2 | 106 | loss | 79 | 4,692 | 37 | Two late calls, not traced |
| 98633f2 | 107 | large | 76 | 1,846 | 35 | Nothing |
| 7737060 | 108 | mixed | 38 | 4,723 | 33 | A (3), and one commit wrongly called lost |
| 7737060 | 109 | retention | 38 | 4,911 | 21 | A (3) |
| 7737060 | 110 | churn | 29 | 4,784 | 50 | A |
| 068aa2a | 111 | mixed | 47 | 4,186 | 39 | A (2), C (2) |
| 068aa2a | 112 | churn | 47 | 4,686 | 42 | A, and a late `retire`, which had reported progress |
| 068aa2a | 113 | loss | 62 | 2,537 | 39 | B (37), D |
| fe3d2b5 | 120 | churn | 41 | 4,099 | 44 | F |
| fe3d2b5 | 121 | retention | 212 | 3,634 | 44 | Nothing |
| fe3d2b5 | 122 | churn | 37 | 4,230 | 51 | C |
| fe3d2b5 | 123 | large | 175 | 1,766 | 41 | Nothing |
| fe3d2b5 | 124 | churn | 115 | 4,310 | 45 | A (2) |
| fe3d2b5 | 125 | retention | 174 | 3,159 | 31 | C, D, G |
| fe3d2b5 | 140 | loss | 299 | 2,603 | 29 | A, B (36), C, E, and a late `revert` |
| fe3d2b5 | 141 | mixed | 49 | 4,599 | 43 | A, D |
| fe3d2b5 | 142 | churn | 77 | 5,332 | 38 | D |
| fe3d2b5 | 143 | retention | 152 | 2,869 | 49 | A (3), C (3), D |
| fe3d2b5 | 144 | loss | 203 | 2,060 | 41 | A, B (40), D |
| fe3d2b5 | 160 | churn, retention | 77 | 3,234 | 46 | A |
| 3f8df70 | 126 | churn | 196 | 4,762 | 56 | A (3) |
| d8c6d2b | 127 | large | 40 | 2,012 | 37 | A (3) |
| d8c6d2b | 145 | mixed | 77 | 3,948 | 38 | A (2), I, and a late `diff`, which had reported progress |
| d8c6d2b | 146 | churn | 46 | 3,899 | 49 | A, C |
| 1d8b3a4 | 170 | mixed | 27 | 4,323 | 39 | C, J (2) |
| 1d8b3a4 | 171 | churn, retention | 29 | 4,148 | 39 | Nothing |

| | Promise | What broke |
|---|---|---|
| A | 59 | The root of an import that wrote nothing, reverted on another peer, undoes the commit before it |
| B | 14 | With a segment lost, small epochs that fail and are halved count as progress. `sync --timeout 10s` took 77 s. The drill `lost-for-good` shows it |
| C | 14, 29 | With one station silent, reading a root that only a boat has takes two timeouts, and says that no peer in reach has it. The drill `last-copy` shows it |
| D | 14 | Time without progress isn't taken off the next wait: the search for a station before `members`, a query's plan, and asking whether a root was collected |
| E | 14 | `gc` and `repair` on a station that is cut off wait for its links to die |
| F | 74 | One station that can't write makes a boat's `tag --share` exit 1 |
| G | 61 | `tag --share` of a collected root exits 0 while two stations are silent, and takes the name for ever even where it exits 1. The drill `late-share` shows it |
| H | 76 | At sea a boat can't put on a root that was never its head, although it has a pending commit on it. The drill `foreign-parent` shows it |
| I | 81 | An `export` whose credits are out of reach exits 3, and still saves its file |
| J | 74 | A write whose serving peer is paused exits 1, and not 3. It says that the commit may yet be made |

**Starvation was not the cause of the late calls.** A probe started a process and synced a file ten times a second, and was held up during them only once, for 0.3 s of 25. From seed 108 on the binary
also logged its waits, by an overlay. A late call is not listed if that shows progress early on, and the exit within 1.5 s of a timeout after it. About 40 were so.
Each of A to H also has a small reproduction.

**The recorder's own mistakes.** Its model was brought up to date during these runs, and the table has the later verdicts. It had called answers wrong in seeds 104 to 107, as undoing a delete now revives
the tombstone, and `revert` lists the conflicts that it can't bring back; and in 111, as an import may now be refused for a removed field. In seed 108 it chose the final root 0.1 s after
the last fault. A root with one more commit, of the missing one's size, settled 1.2 s later, but was never read. It now waits for such commits. It still catches its 11 lies.

### The campaign

| Commit | Seeds | Load | Faults | Commits merged | Failed |
|---|---|---|---|---|---|
| 98633f2 | 70001, 70002 | 78, 39 | 95 | 5,968 | none |
| 7737060 | 70003 | 52 | 39 | 2,346 | none |
| 068aa2a | 70004 | 143 | 63 | 2,741 | none |
| fe3d2b5 | 70005-70008, 70101, 70102 | 40 to 217 | 278 | 18,381 | none |
| d8c6d2b | 70009 | 67 | 40 | 2,452 | none |

Four of them upgraded from `d609c87`. **This is no full campaign**: it has eleven seeds, and none of the large profile.

### The drills

[They](../tools/checker/README.md#the-drills) were written during these runs, at loads of 50 to 280.

| Commit | Seed | Drills | Failed |
|---|---|---|---|
| d609c87 | 1 | The first 22 | **13:** `text`, `imports`, `reverts`, `resolves`, `rescue`, `older-root`, `failed-write`, `full-boat`, `shared-tag`, `restored-founder`, `behind-and-alone`, `one-silent`, `timeouts` |
| d609c87 | 2 | Four that were then made harder | **`builder-away`, `full-sequencer`** |
| d609c87 | 3 | `last-copy`, `lost-for-good` | **Both** |
| 7737060 | 1, 2 | The first 22, and two again | `text`, by a mistake in its script |
| 068aa2a | 3 | Those four | none |
| fe3d2b5 | 4, 7000 | The two, and then all 24 | **`last-copy`, `lost-for-good`**, both times |
| d8c6d2b | 5 | All 24 | **Those two, and `older-root`,** which met H by chance. That case became `foreign-parent` |
| d8c6d2b | 6, 7, 8 | `older-root`, `foreign-parent`, and three versions of `late-share` | **`foreign-parent`, and the last `late-share`** |
| 1d8b3a4 | 9 | Twelve: `late-share`, and most of the short ones | none |

`growth`, `tags-outlast`, `restored-fleet`, `builder-lost` and `undialable` pass on `d609c87`, although it has bugs of those kinds, so they say little about those fixes.

### Promises that no run had decided

*Held* means only that this look, at fe3d2b5 unless it is a drill or the campaign, saw no breach.

| Promise | Verdict |
|---|---|
| 20, 48 | Held in `decay`, and with flipped bits in the campaign. Whether damage is found with no read at all was not tried |
| 24 | Held: three epochs that split and joined segments gave the root of one `merge` on a boat |
| 28, 65 | Held in `one-site-left`, with six stations |
| 32 | Held for bytes: ten edits and a query of 200 records took 2.0 kB up and 7.9 down at 5,000 records, and 2.0 and 11.1 at 100,000. Round trips were not counted |
| 42 | Held: the campaign deleted five indexes |
| 45 | Held for damaged copies, in `decay`. Malformed and made-up roots were not tried |
| 46 | Held in `full-boat` and `tags-outlast`. But in `late-share`, where a boat in reach retains a little of the root, a query waits its whole timeout before it says "collected" |
| 47 | 24 boats got the same right answer within 4 s while a station was paused. How it was spread was not measured |
| 51 | Held in `restored-fleet` |
| 56 | A call that needs a group which is down says so, but after 18.6 s with a timeout of 10. Twelve calls of 20,000 edits at once were no overload |
| 62 | Held in `one-silent`, to within 20 s. Not tried with 100 stations |
| 64 | Such segments are made again in `builder-away`. That they are found without a search was not checked |
| 86 | Held through one serving process: 390 commits from 16 threads, a clean stop, and a second `serve` refused |
| 87 | Held on a terminal and over HTTP, for deletions |
| 35, 54 | Held: see [below](#the-formats-and-a-station-that-builds-wrongly) |

## The same check after the last fixes

The recorder, the drills and a campaign ran side by side at 800f56a, with no judge changed. **No query gave wrong records and no saved commit was lost, but promises 14, 33, 59, 75 and 82 broke.**
The `loss` runs destroy data on purpose, and don't look for lost commits.

| Commit | Seed | Run | Load | Calls | Faults | Verdict |
|---|---|---|---|---|---|---|
| 800f56a | 200 | mixed | 54 | 3,838 | 43 | A (2), and a `members` (below) |
| 800f56a | 201 | retention | 64 | 3,038 | 49 | A, L |
| 800f56a | 202 | churn | 55 | 4,208 | 43 | A (2) |
| 800f56a | 203 | loss | 36 | 2,929 | 38 | K (25) |
| 800f56a | 204 | churn, retention | 70 | 1,810 | 26 | A, L, M |
| 800f56a | 205 | large | 67 | 1,755 | 34 | A put (below) |
| 800f56a | 206 | loss, with prints to find K's cause | | 3,087 | 31 | N, and 20 late calls that were not traced: 12 `sync`, 4 queries or exports, 2 `revert`, a `diff` and a `commit` |
| 800f56a | 200 | All 26 drills | | | | Passed |
| 800f56a | 70200-70205 | Campaign, with upgrades from `d609c87` | | 64,414 | 283 | Passed, with 14,278 commits merged. It lets 141 calls pass that exited 3 late, perhaps after progress |
| 800f56a | | One look at 24, 32, 47, 56, 86 and 87 | 62 | | | Held |
| aba71e0 | 207 | mixed | 36 | 4,541 | 43 | A |
| aba71e0 | 208 | churn | 34 | 4,828 | 51 | O |

Two runs were failed for what the promises allow. In seed 205 an emptied station took a commit of two puts before it had caught up. In seed 200 `members` gave a part, said so and exited 3.
All stations had been killed, and one was down again, so the others were still catching up.

| Earlier find | At 800f56a |
|---|---|
| A | **Open,** and a known issue. Its reproduction fails |
| B | **Partly fixed.** Its reproduction and `lost-for-good` pass, but see K |
| C | Fixed: 8 of 8 reads answered with another station paused, and `last-copy` passes. Its reproduction still fails where it pauses the boat's own station. That read exits 3 in time, and with a long timeout it answered after 45 s |
| D | **Partly fixed.** Both reproductions pass, but see L |
| E, F, G, H | Fixed. Their reproductions pass, and so do `late-share` and `foreign-parent` |
| I | Fixed, by `credits.txtar`: the file is not saved. But see N |
| J | Stays on purpose, as an exception to 74. No run met it |

| New | Promise | What broke |
|---|---|---|
| K | 14 | With segments lost for good, `sync --timeout 5s` took 17 s while no root settled. An epoch that takes nothing of any call still reaches the tip, which counts as progress and clears the lane's failures |
| L | 14 | With stations cut off and short retention, `history --root` took 6.3 s for `2s`, and 8.4 s for `3s`. Its waits add up |
| M | 33 | A record is put without a field, and then deleted. A file that corrects its row is refused, with the advice to patch it, which is refused too. `d609c87` imported it |
| N | 75 | `keep` exits 0 although the credits are out of reach, and an export of those records to a file then exits 3 |
| O | 82 | A `sync` named a conflict that a later commit of the same hand-over had ended. Most likely they settled in two epochs, whose conflicts are added up. It was seen once, and not reproduced |

M and N have small reproductions, which fail at aba71e0 too.

After these runs K got [a fix](bugs/halving-counts-as-progress.md), which no recording has tried, and M [advice that works](bugs/import-refused-for-a-deleted-record.md). L, N and O are [known issues](../README.md#known-issues).

## The formats, and a station that builds wrongly

**Promise 35 held,** at 3d70ca8. A reader of 270 lines of Python was written from [format.md](../docs/format.md), [format.md](../docs/format.md) and the table of terms, and not kept. Its author had read the latest changes to `internal/chunk`, but none of the codecs or trees.
It read three stopped stations with 25,000 records, published and generated, and worked at the first try.

| Part | What it did |
|---|---|
| Store | Checked every record of the packs, the receipt, the journal and its mirror, and each row of the index against its pack. Decoded all four codecs, with every kind of suffix and every alphabet, to the right hashes |
| Trees | Derived every index key from the documents, built the segments, top tree and log again, and got the same root. The records were those of `query`, with conflicts, a delete and a crowded record among them |
| Commits | Checked each run's signature and writer, and computed 11 commits' hashes from the edits that had been sent |
| Not read | Blocks of edits, whose models only the source defines; the metadata's values; forks; displaced values; unusual dates |

`strace` of 18 commands on a small disk showed the six rules for the order of writes kept, in 214 writes to packs, 4 new packs, 2 removed ones, 8 checkpoints and 12 renames. No answer came before its fsync, and no file was truncated.
No serving process was traced. storage.md lacked four details, which it now has: old bytes may follow the receipt, a mirror that is already right isn't replaced, which suffix is a UUID, and that the metadata's values aren't described.

**Promise 54 held,** at 3d70ca8 with the later version numbers. One station was a real process with a deliberate bug that struck one key in eight. It was the sequencer of four, another of four, or alone.
A boat made four calls of 40 to 20,000 edits. A sound reader then ran `verify --commits` on every root that any station had logged, had as its head, or returned.

| The bug | Among four | Alone |
|---|---|---|
| Drops derived rows; skips edits; alters index values; hides new anchors | One to four epochs were refused, and then all calls settled without it. Every root was right | No wrong root. Calls exited 3, naming the sums, and settled once a sound build had taken over |
| Drops index entries after the sums are taken | **The sums agreed, and wrong roots were published.** A later edit of those records was refused. `recompute` moved all stations and the boat to a right root | The same |

The last is outside the promise, and among [what the sums don't show](sums.md#what-they-dont-show). A run in which the faulty station got no such job was made again, as it tested nothing.

## New seeds, and more kinds of fault (2027-01-05)

Run independently of the product's authors, three at a time on a shared machine of 32 cores. No rule of a judge was loosened, and no run had a time limit.
**No query gave wrong records and no saved commit was lost. Promises 14, 27, 33, 59 and 82 broke.** Only one run is at the newest of these commits.

| Commit | Seed | Campaign and drills | Load | Faults | Commits merged | Verdict |
|---|---|---|---|---|---|---|
| 3d70ca8 | 70300, 70301 | A first try, run by others | | | | Cut off by a time limit |
| 3d70ca8 | 70300 | Run by others | | 71 | 1,985 | Passed |
| 3d70ca8 | 70301 | Run by others | | | | **[Failed](bugs/a-silent-station-holds-a-call.md)** |
| 3d70ca8 | 70302, 70303 | Run by others | | | | Passed |
| 213e696 | 70301 | Once, after that fix | 25-48 | 39 | 2,444 | Passed. A seed doesn't fix the timing, so that says little |
| 213e696 | 70400 | From `3d70ca8` | 29-61 | 62 | 1,303 | Passed |
| 213e696 | 70401 | From `d609c87` | 46-130 | 49 | 5,177 | Passed |
| e925d14 | 70410 | The large profile | 46-187 | 22 | 2,258 | Passed, with 20.7 million records checked and at most 574 MiB |
| b67b2f9 | 70402 | | 67-116 | 43 | 3,137 | Passed |
| b67b2f9 | 70403 | From `3d70ca8` | 67-115 | 36 | 2,560 | Passed |
| 5d068db | 70404 | From `d609c87` | 25-81 | 52 | 2,873 | Passed |
| 213e696 | 300 | All 26 drills | 25-70 | | | Passed |
| b67b2f9 | 301 | All 26 drills | 51-124 | | | Passed |
| b67b2f9 | | One look at 24, 32, 47, 56, 86 and 87 | 129-154 | | | Held |

The recorder's *odd* profiles are new. A boat swaps, is restored and swaps again; stations collect during a restore; tags are shared during a retirement; a lost station is retired; one moves;
folders are used at rest, and copied while paused; commands are killed. *Builds* has boats of `d609c87` and `3d70ca8`, which are upgraded late. In a *voyage* all boats are away together, and caches are 100 kB.

| Commit | Seed | Recorder | Load | Calls | Faults | Verdict |
|---|---|---|---|---|---|---|
| 213e696 | 300 | churn | 25-48 | 4,468 | 65 | A |
| 213e696 | 310 | odd, churn, retention | 28-61 | 5,139 | 35 | Passed |
| 213e696 | 311 | odd, builds | 44-61 | 4,400 | 51 | P, and most likely O |
| 213e696 | 312 | odd, churn | 65-112 | 5,568 | 49 | A |
| 213e696 | 313 | odd, voyage, retention | 46-101 | 3,530 | 81 | Q, and most likely P (2) |
| e925d14 | 301 | churn, retention | 100-114 | 3,703 | 47 | Passed |
| e925d14 | 302 | loss | 48-132 | 2,855 | 21 | A (2), T (2), and a query (below) |
| e925d14 | 303 | mixed | 89-170 | 3,687 | 38 | A |
| e925d14 | 314 | odd, voyage | 100-132 | 4,143 | 95 | Passed |
| e925d14 | 315 | odd, builds | 46-161 | 4,889 | 39 | Q, and three calls (below) |
| e925d14 | 316 | odd, voyage, retention | 112-170 | 3,469 | 101 | Passed |
| b67b2f9 | 304 | retention | 123-181 | 3,092 | 28 | A (2) |
| b67b2f9 | 317 | odd, churn, retention | 124-181 | 4,031 | 47 | Passed |
| b67b2f9 | 318 | odd, churn | 93-129 | 5,636 | 47 | A |
| 5d068db | 305 | large | 39-85 | 1,939 | 23 | Passed |
| 5d068db | 306 | churn | 38-55 | 5,142 | 39 | Passed |
| 5d068db | 319 | odd, builds | 19-43 | 4,731 | 58 | Passed |
| db808b8 | 320 | odd, churn, retention | 15-61 | 5,463 | 42 | Failed for a commit (below) |

Five calls were failed for what the promises allow. In seeds 302 and 320 a boat with no station exited 3 after 8 s, on a timeout of 5: its trace shows progress at 3 s, with other boats in reach.
In seed 315 a query had been killed, a put went to a paused peer, and a `members` that exited 0 with a part was `d609c87`'s.

Thirty-one scripted stories were also played, each on a new fleet, at 213e696, e925d14 or b67b2f9, and sixteen again at 5d068db. They replace every station, retire several at once, bring retired ones back, share one name across a split, and copy and restore boats that import or tag.
They showed A, P, Q, R and S. Two first failed by mistakes in their scripts, and one asked for a root whose name only a stopped boat knew; that check was dropped.

| Find | Promise | What broke | Last seen as |
|---|---|---|---|
| A | 59 | As before: another peer reverts the root of an import that wrote nothing | [Partly fixed](bugs/revert-undoes-another-commit.md) in 5d068db. No recording has met it since, but a story does if the importer has only swapped |
| O | 82 | As before | [Fixed](bugs/sync-names-a-conflict-that-is-gone.md) in e925d14, and not seen since |
| P | 14 | At sea, each request to a neighbour first waited 2 s for a station. With `--timeout 5s`, `diff` exited 3 after 49 s | [Fixed](bugs/neighbours-wait-for-a-station-each-time.md): 8.8 s at 5d068db. The story allows 7 s whatever the progress, and so still fails |
| Q | 14 | On a station that heard nobody, `repair --timeout 2s` took 21.6 s | [Fixed](bugs/repair-outlives-its-timeout.md): 2.6 s at db808b8 |
| R | 33 | A restored folder's import exited 0 and wrote nothing, although its rows had been corrected or reverted after the backup | [Fixed](bugs/restored-importer-skips-rows.md); both stories pass at 5d068db |
| S | 27 | A `join` that was cut short spent its token on a key that it threw away | [Fixed](bugs/a-cut-join-spends-its-token.md); both stories pass at 5d068db |
| T | 14 | With data lost for good, two syncs exited 3 after 14.9 s for `5s`, and 22.6 s for `10s`, each one timeout after its last sign of work | Not traced further, so that work may have been real. No `loss` run was made here after [the later fixes](bugs/halving-counts-as-progress.md) |

## After those fixes (2027-01-05)

Run independently of the product's authors, all at `f6bf300`, on a machine of 32 cores. No judge was changed, no known bug was excused, and no run was repeated or cut off. Later commits were not checked.
**No query gave wrong records and no saved commit was lost. Promises 59 and 74 broke, and perhaps 14.** Ten of the nineteen recordings failed.

| Seed | Campaign, drills and stories | Load | Faults | Commits merged | Verdict |
|---|---|---|---|---|---|
| 70500 | Clocks jump | 8-47 | 64 | 2,588 | Passed |
| 70501 | From `3d70ca8` | 8-47 | 48 | 4,539 | Passed |
| 70502 | From `d609c87` | 8-47 | 64 | 3,444 | Passed |
| 70503 | From `3d70ca8` | 16-42 | 48 | 3,572 | Passed |
| 70504 |  | 17-42 | 32 | 2,038 | Passed |
| 70506 |  | 19-50 | 43 | 2,857 | Passed |
| 70507 |  | 17-50 | 33 | 2,795 | Passed |
| 70508 | From `d609c87` | 16-44 | 45 | 2,436 | Passed |
| 400 | All 26 drills, in two halves | 8-47 | | | Passed |
| | All 31 stories | 8-47 | | | 29 held. One showed A. One failed as before, with 8.6 to 8.8 s where it allows 7 whatever the progress (P) |
| | One look at 24, 32, 47, 56, 86 and 87 | 29-33 | | | Held |

| Seed | Recorder | Load | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| 400 | mixed | 8-41 | 4,683 | 39 | Passed |
| 401 | retention | 8-41 | 3,825 | 28 | Failed: U |
| 402 | churn | 8-41 | 4,316 | 49 | Failed: 59, by a mistake of the judge |
| 403 | loss | 8-47 | 3,006 | 31 | Failed: A |
| 404 | odd, churn, retention | 29-47 | 5,160 | 48 | Passed |
| 405 | odd, builds | 30-47 | 4,948 | 49 | Failed: A, and a late query (14) of `d609c87` itself |
| 406 | odd, voyage, retention | 30-47 | 3,819 | 79 | Failed: 14, for a `keep` |
| 407 | large | 16-44 | 1,878 | 32 | Passed |
| 408 | odd, voyage | 16-31 | 3,996 | 96 | Passed |
| 409 | churn, retention | 16-31 | 4,674 | 37 | Failed: 74, for a swap |
| 410 | odd, churn | 16-31 | 5,536 | 66 | Failed: V, and 85 for a `status` |
| 411 | loss | 16-44 | 3,124 | 39 | Failed: V, and 33 for an import |
| 412 | mixed | 20-42 | 4,141 | 49 | Passed |
| 413 | odd, builds | 22-42 | 4,700 | 59 | Passed |
| 414 | odd, churn, retention | 20-42 | 4,999 | 29 | Failed: W |
| 415 | retention | 17-50 | 4,346 | 30 | Passed, but see Y |
| 416 | churn | 17-50 | 5,602 | 50 | Passed |
| 417 | odd, voyage, retention | 17-50 | 3,736 | 89 | Passed |
| 418 | churn, retention | 17-50 | 4,558 | 39 | Failed: X |

| Find | Promise | What happened |
|---|---|---|
| A | 59 | The [known issue](bugs/revert-undoes-another-commit.md), also after the importer had called a station: its folder had been restored first (403), or it was a boat of `3d70ca8` (405) |
| U | 74 | A commit exited 1 when its serving peer was paused. That is a [known exception](bugs/stopped-peer-hangs-every-command.md), and `3d70ca8` does the same |
| V | 14? | Two reads on a station exited 3 after 5.3 s for `3s`, and 8.6 s for `5s`. Each ended within a timeout of finding its root or some commits, which the judge doesn't count. Finding the root took 2.5 s, perhaps only for silent boats |
| W | 14? | With no other fault, `retire --timeout 5s` exited 3 after 10.7 s, one timeout after its count of leftovers last fell. Repeated, it ended at once. The cause is not known |
| X | 14? | `gc --timeout 2s` exited 3 after 4.8 s. It had queued behind other work, whose progress counted as its own |
| Y | | A read without a timeout waited for 120 s, the last 88 with no fault, and then said that its root was collected. Not traced |

Five calls were failed for what the promises allow, and their rules are left as they are:
- 402: a revert rightly wrote nothing, as another's revert of that import had arrived meanwhile. The judge works calls out in the order of their starts, and so had not yet seen that one.
- 406: a `keep` with no station ended one timeout after its last progress.
- 409: a swap exited 1, as the other boat's writes were failing. The judge allows that of its store, but not of its roster.
- 410: a `status` was killed after it had printed.
- 411: an import wrote a record that the same boat had deleted, and counted it as contested. Another member's concurrent values became conflicts.

At `387140a`, campaign seeds 70600 to 70603 passed, with 204 faults and 11,001 commits merged, and so did 1,500 new seeds of the simulator, from 4000000.

At `56b416f`, campaign seeds 70700 to 70703 passed, upgrading from `d609c87`.

## New requests and faults, at 56b416f (2027-01-05)

Run independently of the product's authors, on a machine of 32 cores that others kept busy. No known bug was excused, and no recording was repeated.
**No query gave wrong records, and no saved commit was lost. Promises 1, 6, 14, 15, 16, 30, 46, 59, 74 and 84 broke.** Of 33 recordings, 21 failed; five of those only by mistakes of the recorder or its judge, and one for an older build.
They hold 153,041 calls, and 10.1 million records were compared. The fixes that followed were not checked, but for one, below.

| Find | Promise | What happened |
|---|---|---|
| A | 59 | The [known issue](bugs/revert-undoes-another-commit.md): after a swap at sea (508), and on the importer itself after a restore (507) |
| B | 6, 1, 15 | [A patch on a collected root](bugs/patch-on-a-collected-root-revives-a-record.md) was accepted for a record that wasn't there. If that had been deleted, it came back with no conflict. The root that was returned could not be read |
| C | 30, 46 | [A tag of another peer's merge](bugs/tag-of-anothers-merge-is-lost.md) could not be read once that peer had collected it, or was off. It was never called late, and the error blamed stations that were up |
| D | 15, 16, 84 | [Stations that had each other's addresses](bugs/stations-that-trade-addresses.md) were never found. A boat's commits stayed aboard |
| E | 74 | [`verify --all-copies` exited 1](bugs/verify-exits-1-for-a-full-station.md) for a sound root, as the station that led the check was full |
| F | 14 | [Calls at old roots](bugs/calls-at-collected-roots-end-late.md) ended up to 9 s late while peers were silent. In one, three waits in a row each had a whole timeout. No story shows it |
| G | 14? | `verify --all-copies` exited 3 from 1.9 to 6.1 s after its timeout. Its progress is made on the stations, and was not traced |
| H | 14? | Reads on a folder that two users shared, with no peer serving it, ended 2.0 to 3.5 s late. They may have got somewhere in between |

### The judge
The five rules that had failed calls which the promises allow were replaced. A second reader has [checked them](#a-second-reading-of-the-judge). The judge catches its 11 lies, and 8 new ones for these rules and the new requests.

| Seed | The rule now |
|---|---|
| 402 | An import or revert is worked out after those that its root holds, whichever began first |
| 406 | Progress is disregarded only for a peer that is cut off by itself. Every call's slack is the contract's 1.5 s, and no longer 2 |
| 409 | A swap may exit 1 for any file of the boat that was named, and of no other peer, while its writes fail |
| 410 | What a killed command has printed is judged as an answer |
| 411 | An import over a deleted record needn't be refused, but must count it as contested |

To learn a root from a peer now counts as progress, within the same bounds as other progress, so V was no breach. The judge was right about A, U, W and X.
Three more rules now pass over what the contract allows: puts on a station that is catching up, a killed query, and a put on a paused peer.

### The recordings
The *hunt* profiles add `put`, `patch`, `delete`, `verify`, `recompute`, counts, limits, streams, other formats and filters, OGC pages, tags of any root, a reader, and a second user on each folder.
*Net* has loss, resets, lost large packets, thin links and peers that can't dial. *Disk* has failing and slow system calls, and full disks. *Machine* has deleted indexes, flipped bits, kills during start-up and traded machines.
*Restore* writes a backup over the files in place. In *old*, most calls name a root from long ago. A 3 is a fleet of three stations. The judge changed between runs, so each verdict is the one at the time, with any later one after it.

| Seed | Recorder | Load | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| 500 | mixed | 11-93 | 3,920 | 38 | Passed |
| 501 | retention | 48-91 | 4,292 | 28 | Passed. With the slack of 1.5 s it fails: an export ended just over that late |
| 502 | churn | 31-74 | 5,212 | 40 | Failed, as a bound on progress had shrunk with the slack. It passes with the earlier bound |
| 503 | loss | 11-93 | 2,802 | 37 | Passed |
| 504 | large | 31-82 | 1,935 | 30 | Passed |
| 505 | odd, builds | 51-62 | 4,999 | 42 | Failed: a `sync` of `3d70ca8` itself was 1.5 s late |
| 506 | odd, churn, retention | 54-82 | 4,098 | 45 | Passed |
| 507 | odd, voyage, retention | 44-79 | 3,755 | 110 | Failed: A, B |
| 508 | odd, voyage | 44-62 | 4,428 | 96 | Failed: A |
| 509 | odd, churn | 44-87 | 5,358 | 56 | Passed |
| 510 | hunt, disk | 31-89 | 5,327 | 29 | Failed: the recorder sent a parameter that doesn't exist, and asked for a root that only a stopped reader knew |
| 511 | hunt, machine | 76-78 | 144 | 1 | Failed: the recorder crashed |
| 512 | hunt, machine | 31-85 | 6,315 | 50 | Failed: D |
| 513 | hunt, net | 44-82 | 5,420 | 39 | Failed: G |
| 514 | hunt, disk, retention | 54-68 | 5,343 | 38 | Failed: E |
| 515 | hunt, machine, retention | 45-62 | 6,094 | 48 | Failed: the recorder's second user held a folder during a query that had to answer |
| 516 | hunt, restore | 44-61 | 6,397 | 32 | Failed, as a `merge` had found some of its roots and that wasn't counted. It passes now |
| 517 | odd, churn, retention, 3 | 44-66 | 3,805 | 48 | Passed |
| 518 | hunt, disk | 44-79 | 6,901 | 34 | Failed: G |
| 519 | hunt, restore, retention, 3 | 44-79 | 4,301 | 39 | Failed: H |
| 522 | hunt, net, retention | 64-109 | 4,967 | 18 | Passed |
| 523 | hunt, restore, retention | 70-96 | 6,319 | 48 | Passed |
| 524 | hunt, disk, retention, 3 | 70-83 | 4,513 | 43 | Failed: C |
| 525 | hunt, old, retention | 71-109 | 4,338 | 45 | Failed: G |
| 526 | hunt, old, retention | 44-87 | 4,236 | 33 | Failed: B, F, H |
| 527 | churn, retention | 44-87 | 3,609 | 33 | Failed: F |
| 528 | hunt, old, retention | 39-85 | 4,825 | 46 | Failed: B, C, F |
| 529 | hunt, machine, retention, 3 | 39-85 | 3,547 | 79 | Failed: G, and most likely D |
| 530 | hunt, old | 62-111 | 4,976 | 38 | Passed |
| 531 | hunt, net, retention, 3 | 62-111 | 3,824 | 24 | Passed |
| 532 | hunt, disk, retention | 62-111 | 5,761 | 27 | Failed: G |
| 533 | hunt, restore | 61-101 | 6,721 | 31 | Passed |
| 534 | hunt, old, retention | 61-101 | 4,559 | 40 | Failed: B, F |

B was traced in seed 507, and is inferred in the later ones, where a commit on an old root was accepted likewise. Seeds 510, 512 to 514 and 518 were also failed for what the new requests and faults may do, such as an exit 1 for a folder that another command has open. A probe saw no stall of the machine during the late calls that were looked at.

### The other runs
| Seed | Run | Load | Verdict |
|---|---|---|---|
| 71000, 71001 | Campaign, from `d609c87` | 11-93 | Passed: 98 faults, 5,727 commits merged |
| 500 | All 26 drills | 28-111 | Passed |
| | 104 stations, all killed, and later all rebooted, amid calls | 19-91 | Held. 64 commits; each of the 88 returned roots was read whole afterwards. The first calls after a start took up to 6.4 s, and no station used over 378 MiB |
| | A fleet of `d609c87`, killed with 13 commits pending, and again and again while it upgraded | 31-43 | Held. Heads, kept areas and tags were the same, and all 16 earlier roots were read |
| 520, 521, 524 | Four writers at once on each of three peers, under faults | 28-82 | Held: 11,540 writes |
| | The 31 earlier stories | 44-109 | 29 held. One showed A. One failed as before, with 8.6 to 8.8 s where it allows 7 whatever the progress |
| | One look at 24, 32, 47, 56, 86 and 87, twice | 47-86 | Held |
| | Stories for B, C, D and E | 44-101 | Each shows its find. Two earlier forms of E's held, as did three of C's, and one had a mistake in its script |
| | Four stories for F and H | 41-82 | Held, so they show neither |
| | Three stories for C, at `847b369` | 88-100 | Held |

Nothing here was aimed at promises 28, 35, 36, 43, 44, 45, 48, 51, 54, 55, 62, 63 or 65. Clocks, real loss of power, memory and hostile members were left to the two campaign seeds and the drills.

## A second reading of the judge

By someone who wrote neither the product nor the recorder. The histories of seeds 402 to 411 are gone, so those cases were read from their reports.

| Rule | Was the old one wrong? | Verdict on the new one |
|---|---|---|
| Imports and reverts in causal order (402) | Yes: a call can see one that began later | As strict |
| Progress of a boat that has other boats in reach (406) | Yes, by the contract. Whether that call had any is unknown, as the old rule never looked | As strict, and the slack of 1.5 s is stricter |
| A swap's exit 1 (409) | Yes: the boat answered, and failed | Stricter |
| What a killed command printed (410) | Yes | Stricter |
| An import over a deleted record (411) | Yes: the contract allows conflicts in place of a refusal | As strict |
| Learning a root is progress (410, 411) | In part. To learn a root is progress, but nothing showed when those calls learned theirs | **Too loose.** It counted the *end* of any look-up that didn't expire, even one that was given up, learned nothing new, or went on waiting for silent peers. Now only the first word of a root or run counts, when it came, as does each further station's word that a root is collected. So V is undecided at f6bf300. The same seeds didn't show it at 59fb43e |
| Puts while catching up; a killed query; a paused peer | Yes | As strict |
| CSV and GeoJSON of a kept query needn't work offline | No, and the change was not listed | **Too loose.** Taken out |
| A second user's HTTP call may break | New | **Too loose:** any fault of that peer would do, even a pause or a cut. Now only one that stops it or mangles its packets |
| Exit 1 for a folder that another command has open | New | **Too loose:** it was not timed, and its write could have been made. Both are now checked |
| "Failed its check" while reads fail | New | **Too loose:** any station would do. Each problem must now name the failing one. No run has met this yet |
| Exit 2 for "a merge that no station has made" | New | **Too loose:** now it also fails for a root that a `sync` had returned |
| Exit 3 while the peer's own reads fail | New | **Too loose** for a put, which needs no peer. Right for reads |
| A reader's roots, deleted tags, and rows after a mixed restore | New | As strict as the contract. Those rows are not judged |

Seeds 512, 514, 524 and 526 were judged again from their histories, which lack the traces of waits. Times aside, the stricter rules found nothing new. The judge still catches all 19 lies, on seed 528 below.

One more rule was wrong, since [a restored folder learns of its later imports](bugs/restored-importer-skips-rows.md#the-log-catches-up). The model demanded that such a folder write those rows again, where promise 33 says that the same file changes nothing.
It now demands that it doesn't, once the head holds that import. Rows that were reverted or imported again meanwhile, and those of fleets with older builds, are not judged.
A second reader accepts that change. It does nothing for a folder that was never restored or emptied, and otherwise demands what promise 33 does. Seven histories were judged with it and without: no verdict changed, and 5 of 587 imports were no longer judged.
The history that showed the mistake was not kept, so none of them shows the new demand at work. It is **looser** for a row that the member reverted after the backup, which only the stories and `TestARestoredFolderCatchesUpWithItsMembersImportsAndReverts` now check.
It is **stricter than the product** for an emptied folder, or a backup from before its first import: those have no log, and don't catch up before their next import. That can only fail a run wrongly.

## The promises that were left, at 8d05f9c and 59fb43e (2027-01-05)

Each has a story with real processes and known answers, which the recorder's `check` now runs. They read and damage packs by [format.md](../docs/format.md), and some use a build with deliberate bugs. The load was 14 to 111, on 32 cores.
**No answer was wrong. Promises 48 and 58 broke in [a later run](#the-same-at-18aa490), and two chunks then lost their last copy. Promises 14 and 64 broke too, which cost only time and work.**
In this table, seed 600 ran at 8d05f9c, and the others at 59fb43e.

| Promise | What was done | Seeds and verdicts |
|---|---|---|
| 28 | Seven or eight stations in uneven sites, through a crash, a join, a change of site, a retirement and an empty disk. Then two whole sites lost their disks | Held in 601 and 603. Every chunk of the head and of a tagged root was in three sites, each site alone answered, and no station had over 57%. 600 failed: the story waited for `all_copies` under load, which is not promised |
| 35 | The checksums of every record, and the hashes of raw and zstd chunks, after crashes and collections | Held in 601. Deltas, packed rows and trees were not decoded |
| 35 | `strace` of a serving station and boat on small disks, for rules 3 and 6 and a part of 5 | Held in 606: 27 new packs, 24 removed or cut, 42 renames. 603 failed: the story demanded an fsync in `/dev/shm` |
| 36 | A query, a refresh and an upload, each broken at 60% by a kill, an interrupt, a cut and the loss of its station | Held in 600 and 603: 1.01 to 1.39 times the bytes, where starting again takes 1.6. A killed upload of 9 MB sends 3.5 MB twice |
| 43 | Four boats that had never met, with 10% loss, a crash and a new port | Held in 600: they met within 7 s |
| 44 | A cache of 500 kB, with whole queries amid collections, crashes in them, and deleted indexes | Held in 600 and 603. Kept areas and pending records were right at sea |
| 44 | A cache of 1 kB, with carried commits, an import, a revert and a commit on an old root | Held in 602. The bound was measured only after `gc` |
| 45 | One wrong copy, 16 times; then all three; then a boat's own, 12 times. Half had good checksums | Held in 600 and 603. Five times `verify` passed, and the station had found and mended the copy by then |
| 45, 54 | All stations drop or alter entries where the sums can't see it, or cut nodes wrongly: five wrong roots | Held in 601. All eight ways to `verify` exited 1 for each. `recompute` moved every peer to a right root, one station being down meanwhile |
| 48 | 40 chunks rot on a station. A builder sends wrong leaves with good checksums | Held in 600, and in 601 and 603: found unread within 13 s and 4 s |
| 48 | A third of a station's chunks rot, and after its scrub both others lose their disks. A fifth of what a boat keeps rots | Both held in 602: all 533 and all 42 were found, and no rebuild was needed. The first **broke** later, in 610 |
| 51 | Every station loses all runs, all blocks, or one block. Boats come back that can't be dialled, or sync by hand | Held in 601 and 602. `all_copies` was false until then. 600 failed: the story compared two members' logs with their field `yours` |
| 51 | All stations are restored, and three boats with interleaved commits come back one at a time, amid crashes | Held in 600 and 603 |
| 54 | One of four stations drops entries as it builds, amid calls | Held in 601: four refusals, and all 15 roots were right |
| 55 | Small calls beside 120,000 and 600,000 edits, while the sequencer or another station is killed and loses its disk | Held in 600 and 602: no small call took over 1.4 s. The large ones took under 4 s, so this is weak, and how much was built twice was not counted |
| 62 | The sequencer and others are paused or cut off under load | Held in 600: down after 4.8 s at most, and no `sync` took over 6.1 s. Not tried with 100 stations, or with a job that stops moving |
| 63 | A merge and four queries, at 5,000 and 155,000 records | Held in 600 and 603: at most 11 kB more. 602 failed by a mistake in the story's own filter |
| 64 | Twelve stations stop cleanly as a call returns, and start within about 60 ms | **Broken** in 601, 603 and 606: 11 of 14 restarts searched for segments, or replayed commits, although no disk had been lost. At 56b416f (604, 605), 4 of 10 did. Two more restarts each in 603 and 604 were behind a cut that healed unevenly, and did so too |
| 65 | Seven stations, three times killed as a call returns. Then two can't hear the sequencer | Held in 600: each had every node of the top tree that could be decoded |

| Seed | Recorder | Commit | Calls | Verdict |
|---|---|---|---|---|
| 526 | hunt, old, retention | 8d05f9c | 4,668 | Failed: a `merge` took 6.0 s with a timeout of 2. The stricter judge also flags a `diff`, but that run's trace lacks what it now needs |
| 528 | hunt, old, retention | 8d05f9c | 4,594 | Failed: F, in two queries at sea that got nothing from any peer, and took 5.0 and 5.8 s with a timeout of 3; G; and the judge's mistake about a restored importer |
| 526 | hunt, old, retention | 59fb43e | 4,727 | Passed |
| 410 | odd, churn | 59fb43e | 5,539 | Passed |
| 411 | loss | 59fb43e | 2,644 | Failed: a `merge` exited 3 after 7.9 s with a timeout of 5, on a station's word that a chunk was missing. It left no trace, so whether it had got anywhere is unknown |
| 516 | hunt, restore | 59fb43e | | Stopped halfway, to free the machine. Not judged |

Of the earlier finds, at 8d05f9c:

| Find | Now |
|---|---|
| B | The patch and the delete are refused. The root of a commit on a collected one still can't be read, which is a known issue, so its story still fails |
| C | Gone, in three stories |
| D | Gone, in both stories |
| E | Gone |
| F | Still there. Its story held, as it always has, but seed 528 shows it for plain queries, which the known issue doesn't name |

### The same at 18aa490
All 23 stories ran again with seed 610, under a load of 20 to 142, and 21 held. That for promise 64 failed as before, in 5 of 8 restarts.

**A wrong chunk counted as a good copy** (48, 58). A station found all of its 423 rotten chunks, but never fetched two of them again, and every station said `all_copies`. The other two disks were then emptied.
Retained roots lacked those chunks until the story ended, 2.5 minutes later, and nothing was replayed or rebuilt (37), as the station [vouched for those segments](bugs/a-sound-delta-revives-a-wrong-base.md#why-nothing-was-rebuilt). The cause is in `revive`, in `internal/chunk`: a delta that read right cleared the mark of its damaged base,
whose wrong bytes it didn't copy. That takes wrong bytes under good checksums. A small test shows it every time. With a trial fix, that test and the package passed, and the story held in 610, 611 and 612, which says little, as it fails only by chance.

| Seed | Recorder | Calls | Verdict |
|---|---|---|---|
| 618 | odd, voyage | 4,263 | Failed: A, twice |
| 623 | hunt, disk | 6,421 | Failed: G, with 12.4 s for a timeout of 5 |
| 627 | hunt, restore | 5,885 | Passed |
| 630 | hunt, old, retention | 4,227 | Failed: H. A `delete --root` at sea waited 1.6 s for its folder, and then its whole 3 s for peers, with no progress |

## The check again, at b00021d to 12ededd (2027-01-05)

Run by someone who wrote neither the product nor the recorder, under a load of 7 to 132 on 32 cores. The judge was not changed, no known bug was excused, and no seed was repeated.
**No query gave wrong records, and no saved commit was lost. Promises 14, 15, 50, 59, 64, 74 and 75 broke.** Of 64 recordings, with 301,919 calls, 33 failed, most of them only by ending late.
The whole check ran at 4b437f8, where 12 of 24 failed. Nothing later than 12ededd was checked.

| Find | Promise | What happened | In the README at 12ededd? |
|---|---|---|---|
| A | 59 | Another peer reverted the root of an import that wrote nothing, before the importer's next `sync`, and so [undid the commit before it](bugs/revert-undoes-another-commit.md) | Yes |
| K | 75 | After a commit with `--root` had moved the head's base, an export of a kept area exited 3 at sea, [for want of credits](bugs/a-commit-moves-kept-areas-without-their-credits.md) | Fixed since, and not seen again |
| M | 15, 50 | A boat's [`members`](bugs/members-waits-for-one-station.md) exited 3 with four of six stations up | Fixed since, and not seen again |
| W | 74 | A write to a peer that was paused just then exited 1 | Yes |
| N | 74 | A station's join exited 1, as the station that it asked couldn't write. The next try joined | No |
| S | 14 | Calls at roots that no peer in reach retained exited 3 up to 4 s late, while stations were silent. By their errors, these are [two searches in turn](bugs/calls-at-collected-roots-end-late.md#two-searches-in-turn) | Yes |
| V | 14 | `verify --all-copies` exited 3 up to 5.1 s late, and once 8.8 s. Its progress ashore is not traced | Yes |
| L | 14 | Other late exits with status 3. Seed 710's cause has been fixed. In the two shares, the merge and seed 716, a step had ended between the waits, which may count as progress. The others were not traced | [In part](bugs/late-exits-that-are-left.md) |
| P | 14? | A `sync`, `recompute` or query exited 3 within its timeout and 0.5 s of its last progress, but that progress came later than the judge allows. The worst took 35 s for 10, after the loss of four disks | Only after a loss |
| T | 14 | A `tag` on a boat with no link exited 0 after 7.0 s, with a timeout of 3. The cause was not traced | No |

Three more flags look like gaps in the judge. They still count as failures, and nobody else has checked this reading.

- **J1 (74).** `verify --ashore` exited 1, and named a station whose reads were made to fail. The docs say that it does, and the judge allows it only with `--all-copies`.
- **J2 (50).** `members` exited 3 in a fleet of three stations. In 723 two were paused. In 821 one was down, and another had not caught up after a fault of its disk.
- **J3 (59).** A revert left a field alone, and listed it, where the import had written the very value that another member's edit had there. The judge allows that only if the two values differ.

| Commit | Seed | Recorder | Verdict |
|---|---|---|---|
| b00021d | 700 | mixed | Failed: L (`tag --share`, 5.7 s for 3) |
| b00021d | 701 | retention | Failed: L (`merge`, 5.0 s for 3) |
| b00021d | 702 | churn | Passed |
| b00021d | 703 | loss | Failed: L (`tag --share`, 6.7 s for 5; a query, 26 s for 20) |
| b00021d | 705 | odd, builds | Failed: two late queries of `d609c87` itself |
| b00021d | 706 | odd, churn, retention | Passed |
| b00021d | 707 | odd, voyage, retention | Passed |
| b00021d | 708 | odd, voyage | Passed |
| b00021d | 709 | odd, churn | Passed |
| b00021d | 710 | churn, retention | Failed: L (`history`, 3.3 s for 1) |
| b00021d | 713 | hunt, disk | Passed |
| b00021d | 714 | hunt, disk, retention | Failed: V twice; J1 |
| b00021d | 715 | hunt, machine | Passed |
| b00021d | 716 | hunt, machine, retention | Failed: L (`history`, 4.0 s for 2), S, V |
| b00021d | 717 | hunt, restore | Passed |
| b00021d | 718 | hunt, restore, retention | Failed: S, M |
| b00021d | 719 | hunt, old | Passed |
| b00021d | 720 | hunt, old, retention | Failed: S |
| b00021d | 721 | odd, churn, retention, 3 | Passed |
| b00021d | 722 | hunt, disk, retention, 3 | Passed |
| b00021d | 723 | hunt, restore, retention, 3 | Failed: V; J2 |
| dd814fc | 734 | large | Passed |
| dd814fc | 736 | odd, churn, retention | Failed: S, L (`revert`, 7.0 s for 2) |
| dd814fc | 738 | odd, voyage | Failed: K |
| dd814fc | 741 | hunt, net | Failed: L (`gc`, 5.6 s for 2; `log`, 5.5 s for 3), V twice (11.8 s for 3) |
| dd814fc | 742 | hunt, net, retention | Failed: L (a query, 8.8 s for 5) |
| dd814fc | 744 | hunt, disk, retention | Failed: S; J3 |
| dd814fc | 748 | hunt, restore, retention | Failed: V |
| 4b437f8 | 800 | mixed | Passed |
| 4b437f8 | 801 | retention | Failed: S, P |
| 4b437f8 | 802 | churn | Failed: A |
| 4b437f8 | 803 | loss | Failed: P, L (a query, 4.9 s for 3) |
| 4b437f8 | 804 | large | Passed |
| 4b437f8 | 805 | odd, builds | Failed: a late commit of `3d70ca8`, and two `pending` of `d609c87` that needed a link |
| 4b437f8 | 806 | odd, churn, retention | Passed |
| 4b437f8 | 807 | odd, voyage, retention | Passed |
| 4b437f8 | 808 | odd, voyage | Passed |
| 4b437f8 | 809 | odd, churn | Passed |
| 4b437f8 | 810 | churn, retention | Failed: M, W |
| 4b437f8 | 811 | hunt, net | Failed: V three times, P |
| 4b437f8 | 812 | hunt, net, retention | Failed: V five times, P |
| 4b437f8 | 813 | hunt, disk | Failed: V twice |
| 4b437f8 | 814 | hunt, disk, retention | Failed: V three times |
| 4b437f8 | 815 | hunt, machine | Passed |
| 4b437f8 | 816 | hunt, machine, retention | Failed: V |
| 4b437f8 | 817 | hunt, restore | Passed |
| 4b437f8 | 818 | hunt, restore, retention | Failed: V twice |
| 4b437f8 | 819 | hunt, old | Passed |
| 4b437f8 | 820 | hunt, old, retention | Passed |
| 4b437f8 | 821 | odd, churn, retention, 3 | Failed: J2, three times |
| 4b437f8 | 822 | hunt, disk, retention, 3 | Passed |
| 4b437f8 | 823 | hunt, restore, retention, 3 | Passed |
| 12ededd | 830 | mixed | Passed |
| 12ededd | 831 | retention | Passed |
| 12ededd | 832 | churn | Failed: P twice |
| 12ededd | 836 | odd, churn, retention | Passed |
| 12ededd | 837 | odd, voyage, retention | Failed: A |
| 12ededd | 838 | odd, voyage | Passed |
| 12ededd | 839 | odd, churn | Passed |
| 12ededd | 840 | churn, retention | Failed: N |
| 12ededd | 844 | hunt, disk, retention | Failed: V |
| 12ededd | 848 | hunt, restore, retention | Passed |
| 12ededd | 849 | hunt, old | Failed: T |
| 12ededd | 850 | hunt, old, retention | Passed |

| Commit | Seeds | Run | Verdict |
|---|---|---|---|
| b00021d | | 28 of the 43 stories | 27 held. `neighbours_root` failed as before, with 8.6 to 8.8 s where it allows 7 |
| b00021d | 700 | 20 of the 23 stories of single promises | Held |
| dd814fc | | The other 15 stories | Held |
| dd814fc | 730 | Those for promises 55, 63 and 64, and the last copy of 48 | 64 broke in 5 of 8 restarts, a [known issue](bugs/a-restart-of-all-replays-segments.md). The others held |
| dd814fc | 754 | Four writers at once on each of three peers | Held |
| dd814fc | 71230 | Campaign, from `d609c87` | Passed: 75 faults, 2,008 commits merged |
| 4b437f8 | 71300, 71301 | Campaign, from `d609c87` | Passed: 125 faults, 4,746 commits merged |
| 4b437f8 | 800 | All 26 drills | Passed |
| 4b437f8 | | All 43 stories | 42 held. `neighbours_root` failed in the same way |
| 4b437f8 | 800 | All 23 stories of single promises | 22 held. 64 broke in 4 of 8 restarts |
| 4b437f8 | 824, 825 | Four writers at once on each of three peers | Held |
| 4b437f8 | | 104 stations through restarts of all; one look at 24, 32, 47, 56, 86 and 87 | Held |

At 12ededd only those twelve recordings ran, without `loss` and `large`. The judge's test with lies was not repeated.

At 05ebff5, campaign seeds 72000 to 72003 passed, upgrading from d609c87. The join that exited 1 has since [been fixed](bugs/a-join-at-a-failing-disk.md), and [the late tag](bugs/a-tag-gets-a-second-timeout.md) is a known issue.

## At fd2c534, and while the last fixes were made (2027-01-05)

Run by someone who wrote neither the product nor the recorder, under a load of 29 to 164 on 32 cores. No known bug was excused, and no seed was repeated.
**No query gave wrong records, and no saved commit was lost. But an import left out a row, and promises 3, 14, 33, 59 and 74 broke.** Of 43 recordings, with 194,054 calls, 29 failed, most of them only by ending late.

### A second reading of six failures
Only the history of 744 was left. The others were read from their reports.

| Seed | Who was wrong | Why |
|---|---|---|
| 705, 805 | The older builds | Each call ran `d609c87` or `3d70ca8`, before any boat is upgraded. Such flags now say so, and still fail a run |
| 714 (J1) | The judge | A copy that can't be read is damaged, which the docs make exit 1. With four stations' reads failing in turn, each problem named that station, and the check passed afterwards |
| 723 (J2) | The judge | With two of three witnesses paused, nobody can know all members, so it must be exit 3 |
| 821 (J2) | Probably the judge | The report doesn't show that the second station had not caught up. The judge now allows this only if that station's status says so. No run has used either allowance of J2 since |
| 744 (J3) | Both | To keep the other member's value is right. But `revert` said that the field had been written since, and the Go docs that the shown value comes back. [Those words are mended](bugs/revert-undoes-a-later-write.md#an-import-that-agreed-with-anothers-edit), and the judge follows them |

The judge's model of the import log was also mended, after seeds 904 and 907. It now demands that a revert leave its own member's later write, and the trace sees the progress of a check ashore.
No time limit changed, and all 21 lies are caught. Nobody else has checked these changes.

### Finds
| Find | Promise | What happened | Now |
|---|---|---|---|
| R | 33 | A restored boat reverted an import that a swap had brought back, and [then called that file unchanged](bugs/revert-before-the-log-catches-up.md) | See there |
| Q | 59 | A revert [undid its member's later write of the same value](bugs/revert-undoes-a-later-write.md) | Fixed |
| D | 3 | `log --writers` [listed a writer twice](bugs/a-writer-is-listed-twice.md), and differently on two peers | Fixed |
| A, W | 59, 74 | As above | Known issues |
| L | 14 | An exit came over 1.5 s after the timeout, and the trace shows no progress that explains it | [Hunted again](bugs/late-exits-that-are-left.md#a-traced-hunt). The causes that were found are known issues |
| P | 14? | It came within a timeout of its last progress, but that was later than the judge believes | After a loss, a known issue |

T1 to T3 are trial merges of unfinished work. T1 had ca9dcb4, a46a54c, 71bad53, edcd9a8, cd09d85 and 9caee00. T2 had 6c823e2, c8bfeb6, 8f2fac5, 0318069, 55d1ec8 and 961c317. T3 had 5e4f5f5, 8f2fac5, b1e9a08, 6e0818a, 55d1ec8 and 9b8772f.
Before T2 the trace could not see a check's progress, so a late `verify` there may not be a bug.

| Commit | Seed | Recorder | Verdict |
|---|---|---|---|
| fd2c534 | 900 | churn, retention | Failed: L (`history`, 4.0 s for 2) |
| fd2c534 | 901 | loss | Failed: P (a query, 9.0 s for 3) |
| fd2c534 | 902 | odd, churn, retention | Failed: D |
| fd2c534 | 903 | hunt, disk, retention | Failed: P (`verify`); Q, when judged again |
| fd2c534 | 904 | hunt, restore, retention | Failed: L (`verify`); the judge's mistake about a backup with no import log |
| fd2c534 | 905 | hunt, old, retention | Failed: L (a query, 5.3 s for 3; `verify`, 5.8 s for 2) |
| fd2c534 | 906 | hunt, machine, retention | Failed: L (`verify`). The recorder's own error ended its faults after 86 s |
| fd2c534 | 907 | odd, voyage, retention | Failed: the judge's mistake about the import log, which led to Q |
| fd2c534 | 908 | odd, builds | Failed: a late commit of `3d70ca8`; Q, when judged again |
| fd2c534 | 909 | churn | Failed: P (`retire`, 7.7 s for 5) |
| fd2c534 | 910, 911, 912 | Three stations and retention: hunt, disk; hunt, restore; odd, churn | Passed |
| fd2c534 | 913 | odd, churn | Failed: P (`retire`, 7.5 s for 5) |
| fd2c534 | 914, 916, 918 | hunt, restore; odd, voyage; hunt, machine | Passed |
| fd2c534 | 915 | hunt, disk | Failed: a late `verify` |
| fd2c534 | 917 | hunt, old | Failed: L (a query, 4.8 s for 3; `tag`, 7.1 s for 5) |
| fd2c534 | 919 | loss | Failed: P (`sync` twice, up to 11.4 s for 3) |
| fd2c534 | 920, 921 | churn, retention; odd, churn, retention | Passed |
| T1 | 930, 934 | odd, churn, retention; hunt, restore, retention | Passed |
| T1 | 931 | hunt, disk, retention | Failed: L (a query, 9.8 s for 5; `verify` three times) |
| T1 | 932 | odd, builds, with boats of `fd2c534` and `56b416f` | Passed |
| T1 | 933 | hunt, old, retention | Failed: L (`diff`, 5.1 s for 3) |
| T1 | 935 | odd, voyage, retention | Failed: A, Q. The judge also flags an export at sea, whose `keep` had exited 3 and said that it couldn't be exported yet |
| T1 | 936 | odd, churn, retention, 3 | Passed |
| T1 | 937 | hunt, machine, retention | Failed: L (`verify` twice) |
| T2 | 938 | churn | Passed |
| T2 | 939 | loss | Failed: P (a query, 13.1 s for 5) |
| T2 | 940 | hunt, disk, 3 | Failed: P (`verify` twice) |
| T2 | 941 | odd, voyage | Failed: R |
| T3 | 942 | hunt, old, retention | Failed: P (a query exited 0 after 7.2 s for 5, with no station in reach) |
| T3 | 943 | churn, retention | Failed: W, L (`diff`, 2.5 s for 1) |
| T3 | 944 | hunt, restore, 3 | Failed: P (a query) |
| T3 | 945 | odd, churn | Passed |
| T3 | 946 | hunt, disk, retention | Failed: `verify` four times, of which at least one is L (6.2 s for 3) |
| T3 | 947 | hunt, net, retention | Failed: L (a query, 5.6 s for 3; a commit, 3.5 s for 2), P |
| T3 | 948 | odd, voyage, retention | Failed: A, P (`keep`) |
| 1ee2baa | 950 | loss | Failed: P (`sync`, 8.5 s for 3) |
| 1ee2baa | 951 | odd, churn, retention | Failed: A |

| Commit | Seed | Run | Verdict |
|---|---|---|---|
| fd2c534 | | The 43 stories. The last twelve first failed to start, as the recorder ran out of addresses | 41 held. `neighbours_root` failed as before, and `collected_root_in_a_split` with 4.5 s for 3 |
| T1 | | Those, and three new ones | 42 held. The same two failed, the second with 4.6 s, and so did those for J3 and Q |
| fd2c534, T3 | | The new stories for J3, Q and R | All fail at fd2c534. At T3 only R's does. J3's first demanded the earlier value, and now the true words |
| T3 | 960 | Four writers at once on each of three peers | Held |
| 1ee2baa | 952 | The story for promise 54 | Held |
| 1ee2baa, with unfinished changes to `revert` | 953 | 30 s of odd, voyage, to try the judge on their messages | Failed only in four exports, as the recorder was given a relative folder |

The campaign, the drills, `large` and the other stories of single promises were not run.

## The long runs, from fd2c534 on (2027-01-05)

The load was 30 to 160 on 32 cores. No limit, workload or seed was changed.

| Commit | Run | Verdict |
|---|---|---|
| fd2c534 | Campaign seeds 72100 to 72103, with d609c87 as the older build | Passed: 195 faults, 8,589 commits merged. A campaign upgrades in a third of its seeds, here in 72101 |
| fd2c534 | `make mutants` | All eleven applied as they were, and were caught: `early-hand-over` by seed 2, and the others by seed 1 |
| fd2c534 | `make demo` | Passed |
| fd2c534 | Simulator seeds 6,000,000 to 6,010,299 | No violation in 563,482 faults |
| fd2c534 | Large seed 73000 | Passed: 24 faults, 16.9 million records checked |
| fd2c534 | Seed 73001, which upgrades from d609c87 with pending commits | Passed: 50 faults, 4,142 commits merged |
| fd2c534 | Seed 73002 | **Failed** (14): after the total loss, [a `repair` ran for over 92 s](bugs/a-hopeless-repair-takes-minutes.md). A `gc` on another station exited 0 after 91.9 s, just within the limit, and was not traced |
| fd2c534 | `make test` on two cores, with an empty build cache | Passed, in 1,981 s and 3,510 CPU-seconds. Its aim of ten minutes is far off |
| 8c637c3 | To trace that repair: seeds 73002 and 73005 with only pauses and the total loss, once with four rounds, and once with eight and repeated repairs | No violation, but repairs took up to 59 s. An earlier start of both, without the loss, was stopped |
| 4ff28d2, with the fix | Seed 73002 in full, and 73005 with repeated repairs, both traced | Passed |
| 1ee2baa | `make mutants` | All eleven were caught, by the same seeds |
| 1ee2baa | Simulator seeds 6,010,300 to 6,013,299 | No violation in 172,050 faults |

## Testers, and the last checks (2027-01-06)

Three testers who had written none of the code took the core, the clients and the operator's tools at a9c04ce. Eighteen more each tried to break some fixes, and then the fixes to those.
All worked on real processes. They filed 100 finds, a few of them twice, and about a third were caused by an earlier fix. Each is in [a bug's file](bugs/README.md): fixed, a known issue, or in a few cases shown to be no bug.
Seven fixes were taken back, as what they caused was worse. **The search has not run dry**: the testers of the last fixes still found bugs, above all in `import`, `revert` and rescues.

The recorder was built anew, with stations that join and retire, full disks, long voyages, and a second model for concurrent users and forks.
A second reader found that most changes to its judge excused too much, and tightened them. It then caught all 19 falsified answers, where it had missed seven.
One rule of that reader's, for a kept query whose own peer is paused, was found right by a third, but wider than it need be. It was left so.

| Commit | Seeds | Recordings | Verdict |
|---|---|---|---|
| a9c04ce | 1000 to 1072 | 55, with 188,507 calls and 1,466 faults | 38 failed. Of the promises, 53 held, 18 broke and 15 were not checked. Eight bugs were new, and are fixed, two of them in part |
| 39d7da3 | 2000 to 2025 | Two whole checks | One new bug: [an only station denied a boat's root](bugs/an-only-station-denies-a-boats-root.md). Once each, the known issues of an idle import's root and of a used-up reserve. 40 late exits |
| f6780ed | 2026 to 2029 | Four | Three late exits. Three recordings also failed by a mistake in their set-up |
| 5205a2c | 3000 to 3012 | One whole check, on a disk in memory | 29 parts held and 6 broke: `members` on a full disk twice, which is a known issue, 13 late exits, and one mistake of the judge |

In none did a query give wrong records, or a saved commit go missing. A late exit is an exit 3 over 1.5 s after the timeout. A record can't show progress, so those were sorted and not proved:
five of the last 13 fit known issues, and the other eight may have been making progress.
The product has changed by eleven lines since the last check: in `repair --back-to`, in rescues, and in the sequencer. Three other changes were made and taken back.

### The long runs
The load was 30 to 250 on 32 cores. No limit, workload or seed was changed.

| Commit | Run | Verdict |
|---|---|---|
| a9c04ce, f6780ed, 7894134 | `.ci/run`, beside other work | **Failed**, in two, nine and one of the tests that [fail on a busy machine](bugs/tests-fail-on-a-busy-machine.md#at-the-end) |
| 927b0d0 | `.ci/run` | Passed |
| 5205a2c | `.ci/run` | **Failed**: a new test of a large fleet ran beside the others, and the process had too many open files. It now runs by itself |
| 39d7da3 | The 26 drills | Passed |
| 39d7da3 | 104 stations, all killed and later all rebooted, amid calls | Held: 89 commits, and 84 roots read whole. After the reboot, the first calls took 43 s |
| 39d7da3 | The reproductions of the bugs that were known at d609c87 | 109 of 111 pass. `a-tenth-down-stops-work` fails, and `long-lists-make-notes-unreadable` is broken in its set-up |
| f6780ed | Campaign seeds 73500 to 73505 | Passed. Three more were stopped, to free the machine |
| 5205a2c | Campaign seeds 74000 to 74029, large seeds 74100 to 74102, and `make test` on two cores | **Void**: the machine's own disk filled up with Go's build cache. Some were run again, below |
| 5205a2c | Simulator seeds 7,000,000 to 7,009,999 | **One violation** in 545,764 faults: [a stuck call](bugs/large-calls-wait-for-copies-that-are-done.md), in seed 7009874. It is fixed |
| 0e72722, with that fix | The same 10,000 seeds | No violation in 545,765 faults |
| 02889e8 | `make demo`; `make mutants` | Passed; all eleven were caught |
| 02889e8 | Campaign seeds 74000, 74001 and 74003 to 74005, with d609c87 as the older build; large seed 74100 | Passed, with 19,001 and 2,412 commits merged. Each took over 15 minutes, so the other 25 and 2 were stopped or not begun, and have no verdict |
| 02889e8 | `make test` on two cores | Stopped after 15 minutes, with no verdict |
| 7488cf6 | The reproductions of the bugs that were known at d609c87 | 109 of 111 pass, with the same two |
| 6d0ece3, the last change to the product | `.ci/run`, at first beside the simulator and the mutants | **Failed**: `TestAColdQueryTakesFewRequestsWhateverTheDepth` counted two requests for one, [as it has before](bugs/tests-fail-on-a-busy-machine.md). That was not traced |
| 194b0d8 | `.ci/run`, alone on the machine | **Failed**: `TestOldRootsGo…`, which gives a read 1 s. The raced tests have grown enough to starve each other, so at most 18 now run at once |

So the aim of 30 ordinary and 3 large seeds on the last change was **missed**, and none ran on that very commit.

## With the new edits and six witnesses (2027-01-08)
The recorder's judge was rewritten where the contract had changed: every import and revert makes a commit, and the merge rule, the ledger and `revert` follow their specification.
It gained two checks. A `sync` must name each record in which its pending commits are party to a conflict. And `fresh` is judged after four of six disks are emptied too, until the loss is accepted.
It catches all 19 falsified answers. It never calls `pending --edits`. Between 14 and 57 answers of a run can't be judged.

Four things were allowed after a run had failed for them:

| Seen in | What | Why it is allowed |
|---|---|---|
| 9101 to 9103, 9105 | A sync left out a conflict between other members, in a record that it had edited | The new check was too wide. A sync tells of the conflicts that its own edits met |
| 9102 | A commit of only puts went on at a wiped station | The contract says that puts do |
| 9111 | New shared names were refused after the loss, with exit 1 | [That is meant](limits-of-freshness.md#two-choices-that-were-reversed), until the loss is accepted |
| 9131 to 9134 | Corrections that change name, position and date at once were refused | [That is meant](tables-that-share-ids.md). The judge checks the cause of each, and from 9141 on the client then gives `--corrects` |

Late exits are given as two counts: those with no fault ending meanwhile, and the others, which may have been making progress. The load was 30 to 130 on 32 cores.

| Commit | Profile and seed | Calls | Late exits | Verdict, apart from those |
|---|---|---|---|---|
| 3c57435 | mixed 9101, 9102, 9106 | 12,411 | 4 + 1 | Held |
| | retention 9103; large 9104 | 3,664; 1,806 | 0 + 1; none | Held |
| | loss 9105 | 2,930 | 8 + 5 | Held |
| 39acaa6 | loss 9111 | 2,428 | 11 + 11 | Held. Ten of the late ones are of one moment, as the faults ended |
| | retention 9112; large 9113 | 3,826; 1,814 | 1 + 0; none | Held |
| 401d2e0 | mixed 9121; loss 9122 | 4,043; 3,127 | 1 + 0; 2 + 6 | Held |
| 059d71e | mixed 9131, 9132; retention 9133; large 9134 | 13,886 | 1 + 2 | **Failed** for the refused corrections, and held when judged again |
| 1be0f3e | mixed 9141, 9143; retention 9142 | 11,479 | 3 + 2 | Held |
| 4e076da | mixed 9151 | 4,131 | None | **Failed**: a sync missed a conflict |
| | mixed 9152; retention 9153; large 9154 | 9,885 | 0 + 2 | Held |
| | loss 9155 | 2,828 | 2 + 7 | Held |
| 057b314 | mixed 9161 | 4,224 | None | **Failed**: a sync missed two conflicts |
| | retention 9162 | 3,602 | 0 + 3 | Held |
| 5e6d719, with the earlier judge | mixed 9101; retention 9103 | 6,723 | 1 + 0 | Held |
| | loss 9105, 9111 | 4,828 | 8 + 13 | Held |

The first five starts, of 9101 to 9105, recorded nothing, as `nft` was missing. In no run did a query give wrong records, or a stale root pass for fresh, or a saved commit go missing outside `loss`.
No `loss` run could settle after its loss was accepted, so none shows that syncs are then fresh. `test/e2e/restore` and the simulator do.

### A station's sync that was not fresh reported no conflicts
In 9151 and 9161 a station's own `sync` exited 0 with `"conflicts": 0` and `"fresh": false`, while its root had conflicts to which the commits that it had just handed over were party.
That breaks promise 82, in two syncs of 23 runs. No record was wrong. The cause was not found at first. Both times a cut had lately healed, and the next sync of that station named the records, though in 9151 a later import may explain that.
The guess is that the sequencer [called its list of suspects whole](conflicts-of-a-sync.md) although the call's root came in part from another sequencer's work. The earlier judge had no such check, so it is not known whether 5e6d719 does this too.

**Fixed, and the guess was wrong.** Both syncs had `--no-wait`, and [never counted](conflicts-of-a-sync.md#a-count-that-is-not-known-is-never-0).

### Other runs
| Commit | Run | Verdict |
|---|---|---|
| bdc6f5e | Campaign seeds 9200 to 9203 | Passed, with 198 faults and 11,990 commits merged |
| bdc6f5e | Simulator seeds 1000 to 2999 | **One violation**, [by a wrong check](changed-tests.md#the-fault-tests-of-six-witnesses-losses-and-the-new-edits-by-a-second-reader). None with that replaced |
| After 39acaa6 | `amnesia`, seeds 1 to 3, and seven drills of restores, losses and shared tags | Seed 2 **failed**, and passed once the trial accepted the loss. The rest passed |
| 39acaa6, bdc6f5e | Upgrades from 5e6d719 of 3, 6, 7 and 8 stations, together, in turn and with reboots, with pending commits and shared tags. Then a site down, and retired | No commit or tag was lost. With one station down syncs were fresh at once. With two witnesses down they were not, and after a reboot of all with one down they waited for it, both as documented |
| 39acaa6 | An only station that is moved, copied, or restored, serving and at rest | It stayed usable. **Two bugs**, both fixed: a copy's reads advised a `sync`, which changes nothing, and at rest it gave new shared names |
| bdc6f5e | Five stations that join at once; all moved one at a time; a power cut that costs one disk | Fresh, with no word of the operator's |
| bdc6f5e | Most witnesses of 3, 6 and 28 stations copied at once | Fresh once the loss was accepted at a witness that had kept its disk |

## With the small vote, benching and corrections
This check, of 2027-01-08, was made by someone who had written none of the code. The recorder gained `update`, `delete FILTERS`, `import --update`, counts, `summary`,
`diff --stat`, `--where`, `--taxon`, files of commits (cut, and taken twice) and `copies`. The classification was imported once, before the faults. It also gained three faults, which
often strike the sequencer: a tenth of the processor, 300 ms a flush, and 1 Mbit/s.

Its new profile, `burst`, has 4 segment bits, and stations of one core. Two or three boats bring 33,600 edits each to one station, and may be deaf to all the others.
Meanwhile a station is slow, or is killed as it begins to send late top nodes. The build had four more lines of log, to time that and to show which paths were taken.
They show 59 votes with late top nodes, 11 replays of lost ones, two boats that moved, two that couldn't reach their booked station, and 252 counts of conflicts ashore, of which two failed.

The judge catches all 24 falsified answers. It first missed a log without its oldest commit, and all runs were judged again once that was mended.
It allows an exit 3 the promised 1.5 s, where it had allowed 2. Its two new allowances are exit 2 for a sheet with an unknown id (promise 112), and for a cut file (114).
Between 16 and 48 answers of a run can't be judged. The load was 60 to 180 on 32 cores.

| Commit | Profile and seed | Calls | Late exits | Verdict, apart from those |
|---|---|---|---|---|
| 2a30972a | mixed 9601, 9605; burst 9602, 9603 | 9,885 | 19 | Held |
| | retention 9604 | 3,002 | 6 | **Failed** (74): an `update` at a paused peer exited 1, which is a known limit |
| With the fix of `revert` | retention 9606; burst 9607 | 6,511 | 13 | Held |
| ba6deb0b | burst 9611; mixed 9612; loss 9613 | 8,139 | 10 | Held |
| 4f3d9550 | retention 9622 | 3,869 | 5 | Held |
| | burst 9621 | 3,071 | 2 | **Failed** (17): see below |

No answer was wrong, no stale root passed for fresh, and no saved commit went missing outside `loss`. The 34,477 calls include 1,260 corrections that were judged.
Campaign seeds 96001 to 96006 passed at 2a30972a, and 96011 at ba6deb0b.

**Seed 96012 failed there** (14): a station hung for good. Its stacks showed a copy being gathered under the store's read lock, and asking the store whether it
had a shortcut's base, while a compaction waited for the write lock. 2248cc1f had meanwhile moved that question out of the lock. The station was ended by hand for its stacks,
so the run had no final root. It was not repeated.

**Late exits.** A record can't show progress, so 13 commands were also timed in five states that don't change: stations paused, killed or out of reach, and at or through one that is cut off.
At that station a count took 5.1 s with a timeout of 3. An inquiry that had got any answer set the clock back as it ended, although it had since waited for silent custodians.
That time stays on the clock, and the count takes 3.5 s (`TestWaitingForSilentCustodiansStaysOnTheClock`). Through that station a boat still takes 8 to 9 s.
A trace has its last new statement at 2.8 s. The boat then asks the station to relay once more, and the steps of that renew the clock until 4.1 or 5.1 s.
Those steps don't say which segments they are of, so the boat can't tell new ones from repeated ones. That is open. The other late exits were not traced. The longest took 45 s, with a timeout of 3.

**Copies that came late.** In 9621, `copies 4` was given a minute before the faults ended, and three large calls then rewrote most of the 81,200 segments.
After 90 s of calm the first station, the sequencer, was still checking its share. `verify --all-copies` passed 17 s later. It is not known when `all_copies` would have come true. [The causes](repair-passes.md#copies-that-came-late) were found and removed later.

**A bench that outlasted its cause.** In that run a station that was deaf to some peers for 5 s was benched for its link. It was still benched two minutes later, with no other fault of its own.

## The last check
This check, of 2027-01-08, was made by someone who had written none of the code. That person wrote the three fixes below, which nobody else has checked.
The last change to the product is 21cccca7, and 4d7f0118 has the same program.

**No query, count or diff was wrong, and no stale root passed for fresh. No saved commit was missing from a final root, outside the profile `loss`.** But the check was not clean. Promises 17, 52 and 60 broke, by four bugs.
Three are fixed, and [one is open](bugs/copies-that-stood-still.md#seed-100040-a-ring-of-waits). Exits still come later than promise 14 allows.

### Recordings
The recorder is not in this repository. It gained fleets of up to 100 stations, on one machine; `taxa import` under faults; each peer's peak memory; and stations that die or fall silent while a burst's rows move, one or a tenth at a time.
Its judge catches all 27 falsified answers. It judged 72,468 calls, but for 620 answers that the record can't decide. No peer passed 583 MiB. The load was 4 to 220 on 32 cores.

| Commit | Seed | Profile and stations | Calls | Late exits | Verdict, apart from those |
|---|---|---|---|---|---|
| 63ded7ef | 9621 | burst, 6 | 3,174 | 1 | Held. It had `copies 4`, and had broken promise 17 before |
| | 10001 | burst, 30 | 1,472 | 7 | Held |
| | 10002 | mixed, 27 | 4,468 | 0 | **Failed** (52) |
| 91f9925d | 10003 | burst, 100 | 3,176 | 4 | Held |
| 114dd30d | 10004 | mixed, 6 | 5,366 | 2 | **Failed** (60) |
| | 10005 | retention, 26 | 4,146 | 2 | **Failed** (75), by a wrong check |
| | 10006 | large, 6 | 2,034 | 1 | Held |
| c8b069b2 | 10007 | burst, 30 | 4,813 | 0 | Held |
| | 10008 | mixed, 6 | 4,329 | 3 | **Failed** (76), by a wrong check |
| f085aebe | 10011 | burst, 100 | 5,573 | 0 | Held |
| 7666d2a8 | 10012 | mixed, 27 | 5,325 | 2 | Held |
| | 10013 | loss, 6 | 4,123 | 1 | Held |
| | 10014 | burst, 6 | 2,405 | 1 | Held |
| ed838ef8 | 10021 | burst, 30 | 4,694 | 0 | Held |
| **21cccca7** | 10025 | burst, 30 | 3,305 | 0 | Held |
| | 10026 | retention, 6 | 4,505 | 1 | Held |
| | 10028 | burst, 6 | 2,474 | 3 | Held |
| **4d7f0118** | 10027 | mixed, 6 | 4,410 | 1 | Held |
| | 10029 | mixed, 27 | 2,676 | 1 | Held |

Two first starts recorded nothing, as their folder was hidden from the peers. Seed 10022 was stopped in its first minutes, to make room. The 30 late exits were not traced, and some may have made progress.

**`sync FILTERS` fetched nothing (52).** The query then exited 3 at sea. A prefetch leaves the data to the refresh if the old head has it all, in an index with a kept area. But it may only be cached, beside that area.
The prefetch used to look again at the new head, until 63304563 had it remember the root as done. It remembers only a root that it has fetched (`TestASyncFetchesACachedAreaBesideAKeptOne`).

**`pending` listed 81 settled records, as if deleted (60).** At sea, a file had brought back the boat's own old commits, and another's. The other's couldn't be told from a fork without a link, and that put all in doubt.
Each writer is tried by itself (`TestPending_leavesOutSettledCommitsThatComeBack`). A boat that lacks its own later commits still can't tell, which is listed as an exception.

**Two checks were changed after they had failed.** Neither run was repeated. An idle boat had 15 s to fetch a change, but pauses for up to 30 s between automatic syncs, and nothing promises less: it has 33 s.
And a put had to work offline although the process that served its folder was paused: it may exit 3 if it says just that, during such a pause.

A second reader agrees that both old checks were wrong, and found these gaps, which are not mended:
- The excuse for a paused process is too wide. It would also pass a write that says it may yet be made, and it covers promises 60, 75 and 114 as well.
- The idle boat's check can itself set off the sync, so it could pass with broken news.
- Fleets of over six stations had their folders in memory, and busy clients on only six. Bursts drew a lost station less often than before, as there are more kinds of fault.
- Giving the test of a new sequencer a quieter process fixed nothing. A starved standby breaks promise 55, so it is a known issue, and no exception.

### The campaign, the drills and the simulator
| Commit | Run | Verdict |
|---|---|---|
| 63ded7ef | Campaign seed 90411, which had broken promise 15 | Passed |
| 1a43750d | Campaign seeds 100010 to 100015 | Passed |
| f085aebe; 7666d2a8 | Simulator seeds 200000 to 200199; 201000 to 202499 | No violation |
| 7666d2a8 | All 28 drills, with seed 100030; campaign seed 100021 | Passed |
| 7666d2a8, and again with a wrong fix | Campaign seed 100020 | [**Failed**](bugs/copies-that-stood-still.md) twice (17, and so 15 and 16) |
| ed838ef8 | Campaign seed 100043 | Passed |
| | Campaign seed 100040 | [**Failed**](bugs/copies-that-stood-still.md#seed-100040-a-ring-of-waits) likewise, for another cause |
| **21cccca7** | Campaign seeds 100020, with its fix, and 100041 | Passed |
| | Campaign seed 100040, to get its stacks | Passed, but nothing has fixed it |
| **4d7f0118** | Campaign seeds 100042 and 100045 | Passed |
| | Simulator seeds 203000 to 204499 | No violation |

### What checked which promise
The numbers are those of [the promises](../tools/checker/PROMISES.md).

| By | Promises |
|---|---|
| The recordings | 1 to 14, 16 to 19, 21 to 24, 30, 31, 33, 34, 39, 41, 50, 52, 57, 59 to 61, 70, 72 to 76, 78, 79, 82, 85, 89, 93 and 109 to 114 |
| The campaign's seeds, besides | 15, 20, 25 to 27, 29, 37, 42, 46, 53, 58, 71, 84, 88, 95, 106 and 107 |
| Only the drills, which ran before the last fix | 28, 38, 45, 48, 51, 62, 64, 65, 80, 91, 92, 103 and 108 |
| Only the simulator | 54 to 56 |
| Nothing in this check, so only `make test` | 32, 35, 36, 40, 43, 44, 47, 49, 63, 77, 81, 83, 86, 87, 90, 94, 96 to 102, 104 and 105 |

Nor did it check what any call costs, with age or beside a slow station. It had no separate machines, no upgrade, no large profile of the campaign, and no atlas of a million records.
The fleets of 100, and the profiles `large` and `loss`, ran only before the last change.

## Random drills
**Problem.** The random traffic never reverted or rescued, damaged no peer with pending commits, and revoked only in a calm. The outside recorder
excused too much for a paused process, and its check of an idle boat could set off the sync.

**Choice.** Five drills, which `make test` plays. Teaching the judge to revert would have restated the product's rules, and a revert removes its commit's marker.
So one peer at a time has each record, and no value is written twice: undoing is then ten lines. The price is that no revert meets a concurrent edit here.
The idle boat is watched on its disk, and must hear of two changes in a row. The outside recorder is unchanged.

| Build | Result |
|---|---|
| Today's | Seed 1 passed all five, with four rounds |
| Today's | **Seed 102 of `random-reverts`, with eight rounds, failed (59).** Put a record, patch one field, revert the put, and then the patch: the patch stays, and is listed as written since. It is open, and has no test |
| The mutant `no-news` | `idle-boat` caught it (143) |
| Today's | **Seed 102 of `random-revocations` failed too** (59, 80 and 102), and was not traced. Seeds 101 and 102 of `random-damage`, and 101 of `random-reverts`, passed |
| The mutant `no-spares` | `random-damage` failed (38), but by a `_deleted` conflict that was not traced to the mutant |
| d98252e2 | Seed 1 passed all four that were played, with six rounds |

So only `idle-boat` is shown to catch a planted or known fault.

**Fuzzing.** Go's can't be seeded, so `test/corpus` adds 40 seeded variants of each example. They take about 9 s in all, and found nothing. An example with a random key has other variants in each run.
The test of multicast now also runs in a network of its own. Tests still skip without root, GDAL or QGIS.

## Recorded runs of 173a2ce3
The outside recorder made 36 runs on 3 to 32 stations, with 121,128 calls and 1,948 faults. None was repeated or dropped, but a fault of the recorder cut seed 971001 short.
1,556 answers and 204 writes couldn't be judged. **No later build was recorded in this campaign.**

| Result | |
|---|---|
| Four bugs | Undoing a rescue erased carried commits (5, 59). `history` left out commits under a rescued copy (41, 72). `pending` called a live record deleted (60, 72). An interrupted dry run said that it might have committed (74) |
| Late calls (14) | 237, which were only counted |
| Old heads not marked stale (77) | Ten on automatic boats, 15 to 38 s old. That is meant, but the promise didn't say so |
| `pending` (60) | Four times it left out rows that were imported and undone at sea. That too is meant, though the promise said every record |
| A copy and its original both settled (80) | 15, which is allowed. One was traced |
| The two restores of all stations | Neither ended on one root (130), as the backup lacked later commits. Whether a boat could have supplied them was not checked |
| What held | Of 4.4 million records, 118,622 conflicts and 4,600 credits, none differed from the model but in `pending`. No same commits gave two roots. No saved commit was lost and no fresh root was stale, which the runs of loss and restore don't judge. Memory peaked at 475 MiB |

The model shares the product's rules for reverts and copies, and agreed with the first bug. Wrong clocks, hostile members, taxa, events, the page and costs were not judged.

### The judge's new allowances
Five of the seven were added after a run had failed, and the same histories were judged again. A second reader held each against the judge's code and that build's documents, and judged no history again.

| It allows | Justified? |
|---|---|
| A revert at sea within a pending row | Yes, by `help revert`. The recorded scope must be exactly the predicted one |
| The refusal of a file that lacks a field | **In part.** It asks that two rows would lose it, and counts those in doubt. For JSON the rule also needs most rows, so a needless refusal could pass |
| `--corrects` writing unchanged rows after a restore | Yes, by docs/formats.md. It ends at the next settled sync, and also follows other losses of a disk |
| A rescuer's head without the file's settled commits | Yes, as they must be in the final root. But only the changelog said so: `help commit`, docs/operations.md and tools/checker/PROMISES.md said that the head always moves |
| A part of `credits`, with exit 3 | Yes, by its help. It must say so, and count no record too many. The peer needn't be at sea |
| The refusal of an export's `--update` | **In part.** Right for a deleted record, and for an export ahead of the head. But after any earlier try of that export, even a failed one, the refusal's cause is not checked |
| The refusal of a rescue's revert | Yes, by docs/operations.md. The rescue must have that member's imports or reverts |

One more was not listed: on a second import of an export, the judge doesn't check that others' later values survive. That is **not justified,** as only the folder's own cells may be replaced. So promise 112 was checked only for first imports.
The judge caught all 29 planted lies, but none of those is in an export's cells. Its other changes predict exactly, or are stricter, as the removal of a wait before the last syncs is.

## The check after the last fix
At `14a79d19`, on a machine with a load of up to 160. No run was repeated or dropped.

| Check | Result |
|---|---|
| The 245 outside reproductions | All pass |
| Upgrades of fleets of folder versions 0 to 9, with pending imports, reverts, tags and kept areas as far as each had them | All 1,215 checks pass |
| The outside recorder: seeds 27200 to 27229 over seven profiles, with 103,194 calls and 1,920 faults | No wrong record among 5.7 million, no lost commit and no stale root called fresh. The runs of total loss don't judge the last two. 964 answers couldn't be judged |
| Seed 27300, on 30 stations | Seven late exits, and nothing else |

Nearly every seed failed, for these:

| Promise | Cases | Seeds |
|---|---|---|
| 14, a late exit | 177 of 2,843 timed calls, not traced | Most |
| 14, with no link | A count ended after 4.6 s, with a timeout of 3 s. Not traced | 27204 |
| 33 and 73 | `import --replace` was refused as "edited since this folder's last sync". That is meant if another member had edited the record. Not traced, and an earlier run had a case where none had. [One such cause](ordinary-refusals.md#an-import-after-the-boats-own-edit-has-settled) is fixed | 27224, 27226 |
| 74, on a full disk | [`gc`](bugs/small-store-cannot-gc.md), and [a new shared tag](bugs/full-disk-stops-query-by-shared-tag.md). The stores' sizes were not checked | 27202, 27210, 27221 |
| 74 and 76 | A write to a peer that was paused, or didn't answer | 27212, 27224 |
| 80 | 17 originals settled beside their copies, which can be allowed. Not traced | 27219, 27220, 27224 |

The judge has 17 allowances for behaviour that is new since `d98252e2`, each by a line of the manual. Most were added after a run of `8c8afbac` had failed, and **none has had a second reader.**
It caught all 36 planted lies. It doesn't judge slow links, wrong clocks, hostile members, moves of events, credits or the page.

The outside random testers ran at `8c8afbac`. Those of edits and histories found nothing. That of searches needed [two changes to its model](changed-tests.md#a-reading-after-8c8afbac), and then passed six seeds.
Seeds 27000 to 27199 of the round trips through real programs passed at `37cf0745`, before the last fixes to sheets.

## A lying station, and the two sides
Seals, sides, deposals and proved joins were new. Whoever made this check wrote none of them. The machine had a load of 50 to 230 on 32 cores.

### What is promised of the stations
| Promise | Where | Checked here by |
|---|---|---|
| A saved write survives, and a handed-over commit settles | 1, 9, 11 | All runs |
| The same commits give the same root. A query is exactly its snapshot, by any index. No edit vanishes | 2 to 5, 50 | All runs |
| One station among several can't make a peer take a wrong root, by any message | 54, 90, the threat model | The liar |
| A `fresh` root has all that earlier ones had, and one station can't call an old one so | 10, 90 | All runs, and the liar |
| Calls go on beside a hostile member, and with two stations or a site down. A lead that stalls is replaced | 15, 106, 127 | The liar; one ordinary seed |
| A lost station, also a lead, costs only time. A returned root stays readable | 50, 55, 57 | The aimed faults. What they cost was not measured |
| An old or empty station catches up before it answers | 19, 129 | The recorder |
| After healing there is one root, `all_copies`, and `verify` passes | 16, 17, 58 | All runs |
| One of two stations waits for the other, says so, and loses nothing | protocol.md | The recorder, on two |
| An upgrade keeps hashes, pending commits, tags and kept areas. Stations can then join and retire | 49, 84, 135 | The upgrades |
| A peer stays under 700 MiB, and a call ends soon after its timeout | 31, 14 | The checker; the recorder |
| `status` names the station that was wrong. A used token makes no station. The targets for time | 117, 27, 119 | **Not checked here** |

### How the station lies
| Option | Why not, or why |
|---|---|
| Teach `hostile` the epochs | It would be a second station to write, and one that gets no role unless it does its work well |
| Hooks in the product | They would be in the binary that users run |
| **The real station, altered by an overlay** | Chosen. Twelve quoted lines. One hook sees every message that leaves, and forges each root in it by reflection, so it also found `recall`, inventories and conflict queries, which nobody had listed |

A forged root is a true log over an older tree, so all of it can be fetched and only the seal gives it away. The liar keeps true heads, or it would soon be unfit for any role.

The counts showed that the first version hardly lied. Boats got two false roots in a run, as their calls at the liar waited behind their own syncs: it now has a boat of its own.
A lying sequencer was outvoted in the first round, and stayed out of the lead as an honest machine does: it now restarts before each.

| Mutant of the honest build | Caught |
|---|---|
| Any root is believed | By seed 1, 113 times |
| One station's signature is a seal | By seed 1, 14 times |
| `fresh` needs no proof | Missed by seed 1, and caught once by seed 2. That was before the liar had its boat |

### Runs with the liar
Each has six rounds. The builds are merges of work in progress, so **only one seed ran on `116abdba`, and none on a later build.** None was repeated or dropped.

| Build | Stations | Seeds | Lies told | Faults beside them | Result |
|---|---|---|---|---|---|
| `3a209b2b`, with the first liar | 6 | 1, and 9300 to 9304 | 4,334 | 73 | Pass |
| `c68b3e33` | 6; 30 | 9305 to 9309; 9400, 9401 | 3,934; 1,606 | 56; 24 | Pass |
| `a480a9a9`, from which the liar restarts | 6; 30 | 9310 to 9314; 9402, 9403 | 9,900; 5,247 | 60; 25 | Pass |
| `10ad915a`, with the proved joins | 6; 30 | 9315 to 9322; 9404 to 9407 | 17,782; 17,098 | 99; 47 | Pass |
| `116abdba` | 30 | 9408 | 919 | 13 | Pass |
| `3a209b2b`, two rounds of `--only pause --lies calls,fresh,votes` | 6 | 5 | 3,927 | 4 | **Fails promise 15** |

In seeds 9300 to 9407, 45 million records were compared and 36,510 commits settled. No peer took a forged root, lost a commit, or called an old root fresh. 95 answers couldn't be judged.
449 calls exited 3 late, which is only counted. The ordinary seed 9201, with no liar, passed at `468ab1c6`.

- **A lying sequencer can stop all settling for minutes.** In seed 5 it put 3,918 false roots to the vote, and returned each call as having no second station. A returned call gives it
  [3 minutes](deposing.md), so all four boats' calls failed after 90 s. The threat model said so, and promise 15 did not: it now has the exception. The checker's 90 s stay.
  Two things would shorten it, and neither is built. A station that has refuted its sequencer's root has proof, and could depose it at once. And a small call that is returned could get only 30 s
  while its station misses no other.
- **False roots cost memory.** Honest stations peaked at 550 to 582 MiB, against 96 in seed 9201, on an atlas of a few MB. Settling each false root again is the likely cause, which was not traced. The limit is 700.
- **Some lies were hardly told.** Those seeds had ten as the partner, and one false aye. A witness seldom has a root beyond the vote's, probably as the halves of a split still relay through the liar.
  Each other kind was told over 80 times. The liar also doesn't describe runs falsely, or plant jobs: `test/attack` has those.

### The outside recorder
Its profile `core` was amended to run on two or three stations, and to aim. A scratch build stops itself just before a given step of either lead or of a builder.
That station, or its whole side, is then killed, paused, cut off or slowed, or it comes back old or empty. A side that is cut off takes two boats with it.

| Build | Seed | Stations | Calls | Aimed faults (at large epochs; missed) | What broke |
|---|---|---|---|---|---|
| `d3ab02e9` | 9101 | 6 | 3,399 | | 2 late exits |
| `468ab1c6` | 9101 | 6 | 3,480 | | 3 late exits |
| `d3ab02e9` | 9114 | 2 | 2,088 | | 5 late exits |
| `a480a9a9` | 9114 | 2 | 2,100 | | 2 late exits |
| `3a209b2b` | 9110 | 6 | 4,806 | 5 (0; 5) | 1 late exit |
| `3a209b2b` | 9111 | 3 | 3,995 | 6 (0; 4) | 2 late exits |
| `3a209b2b` | 9112 | 2 | 2,628 | 4 (0; 3) | 6 late exits. Three are syncs that say that a root takes two stations, up to 4.9 s after their timeouts |
| `c68b3e33` | 9113 | 6 | 3,177 | 4 (0; 5) | 2 late exits |
| `a480a9a9` | 9115 | 3 | 3,643 | 4 (0; 5) | Nothing |
| `10ad915a`, with the proved joins | 9117 | 6 | 3,870 | 14 (4; 0) | Promise 76, for a put that exited 3. Its station was killed under it, which that rule doesn't allow for |
| The same | 9118 | 3 | 3,251 | 15 (5; 1) | 1 late exit |
| `116abdba` | 9119 | 6 | 3,471 | 15 (5; 0) | 3 late exits |

No answer was wrong, no commit was lost, and no stale root was called fresh. That is a sample of the steps and faults, and far from every pair.

**`core` has no large epochs.** Its commits of 12,000 edits have under 2 MiB of rows, so they travel inline, and so did those of 22,000. Every aim at a large epoch missed
until seed 9117, from which some records are padded. Late exits were not traced: the two runs of `d3ab02e9` have seven, and the first nine of the new builds have 17.

### Upgrades from d3ab02e9
Three boats had pending imports, reverts of pending and of settled imports, and kept areas. There were local and shared tags, a file of commits, a hand-over that might not have settled,
and a station that was behind. One boat was upgraded at sea, and swapped there. Three stations then joined, all the old ones retired, and a fourth joined.
Only then did that boat come home, and the last one get its upgrade. Queries, conflicts, checklists and logs at every old root were compared with the old build's.

| New build | Old stations | Checks | Failed |
|---|---|---|---|
| `3a209b2b` | 6 | 732 | One: the old file of commits was called damaged. `5432c1f8` has mended that |
| `10ad915a`, with the proved joins | 6; 6, killed; 3; 2, killed | 732; 732; 729; 672 | None |
| The same | 1 | 668 | Four, by a fault of the script. It retired the only station that one boat knew, and gave that boat no `--peer` |
| `116abdba` | 6, killed | 732 | None |

### Late exits, traced
Three new seeds of `core` ran on a build that logs each command's clock, at loads of 50 to 100 on 32 cores. No answer was wrong, and no commit was lost.
The recorder counts from a command's start, and promise 14 from its last progress. **By that, none of the six was late.**

| Seed | Stations | Calls | Command | Timeout, s | Took | Last renewed at | By |
|---|---|---|---|---|---|---|---|
| 9601 | 6 | 3,086 | `verify --all-copies` | 1 | 4.0 | 3.0 | Further segments read |
| 9602 | 2 | | The same | 3 | 5.2 | 2.2 | The same |
| | | | `query --count` | 5 | 7.6 | 1.4 | A station's first answer, as the boat's link came back. It used all 1.25 s of the overrun |
| | | | `sync` | 3 | 5.2 | 2.2 | The station's word of work, as the link came back |
| 9603 | 3 | 3,249 | `sync` | 3 | 5.0 | 2.0 | The same, as a cut-off station came back |
| | | | `sync --no-wait FILTERS` | 5 | 7.5 | 5.1 | Nodes of its filter, while the hand-over waited |

The log doesn't say what a station's word was of, so the two syncs may still be cases of `TestKnownBugManyBriefTriesRenewATimeout`.

**Seed 9117's put** broke no promise. Its serving station was killed before it had all of the command, and it exited 3 with "run the command again", as promise 74 asks.
The recorder takes any exit 3 of a put for a need of a link.

## New row blocks, links that resume, and claims in memory
This check was made apart from the work on the stations. It is a sample: six seeds of the recorder and three of the checker, with at most 12 stations.

| What changed | What the documents promise of it | What judged that |
|---|---|---|
| Row blocks, and leaves read in batches | The same commits give the same root, and two sides make it (2, 54). Indexes agree with documents | Every answer against the model, and aimed faults at large epochs. The stores fit in memory, so **reads past the page cache were probably not met** |
| Parcels | A query gives exactly its snapshot, or nothing (3, 4) | The recorder's seed 9704, which has 8 segment bits |
| One connection for a pair of stations | Calls end, and succeed with two stations down (14, 15) | **Nothing: it begins above 24 stations.** The run of 30 was never started |
| Claims, tokens and tagged roots summed in memory | A token works once. Tags and retained roots outlast collections. An old or empty station catches up first (19) | Old and empty disks, shared tags, `roles` and `late-tag` |
| Transfers that resume | A broken transfer goes on (36). `sync` exits 0 only when its commits are safe (9) | Cuts, loss, stalls and a thin link, for right answers only. No bytes were counted, and **`sync --quick` is never called** |
| Copies that two builders attest | `all_copies` is true only if they are whole | `verify --all-copies`, wiped stations and windows, at `c18c07ec` |

| Build | Recorder's seed | Stations | Calls | Aimed faults (at large epochs; missed) | Late exits |
|---|---|---|---|---|---|
| `af24a09f` | 9701 | 6 | 3,001 | | 3 |
| | 9702 | 6 | 3,410 | 16 (5; 0) | 3 |
| | 9703 | 3 | 3,563 | 13 (4; 1) | 0 |
| | 9704 | 12 | 3,532 | | 2 |
| `c18c07ec` | 9705 | 6 | 2,583 | | 2 |
| | 9706 | 6 | 4,094 | 16 (5; 0) | 1 |

| Build | Checker's seed | Faults | Commits | Verdict |
|---|---|---|---|---|
| `af24a09f` | 9711 | | 2,958 | Stopped in `total-loss`, to free the machine. Its record until then passes |
| | 9720, three rounds with a liar | 12 | 533 | Passed. The liar led at the start of each |
| `c18c07ec` | 9731 | 36 | 2,080 | Passed |
| | 9732 | 43 | 2,224 | Passed |
| | 9735, with a liar | | | Stopped in its fifth round of six, likewise, and not judged. The liar led at the start of all five |

A campaign reports a stopped run as failed, and so did these two, and the seeds after them, which never began.

**No answer was wrong, and no commit was lost.** The late exits were not traced, and are counted from a command's start. The latest came 5.1 s after a timeout of 5 s, from a `diff`
whose custodians were all silent. Stations peaked at 544 MiB beside the liar, and at 584 after hostile members in seed 9711. The limit is 700.

## Fleets of 30, quick and metered syncs, and the rules for 250 stations
Whoever made this check wrote none of the stations' code. Until the runs of the last builds, the machine had a load of 100 to 300 on 32 cores.

### What is newly promised
| Promise | Where | Judged by |
|---|---|---|
| Two disjoint sides make each root, and no peer takes one without its seal | 54, 90 | Every root against the model. Four faults in ten of the recorder's are aimed at the sequencer, the partner or both |
| `fresh` is proved by most witnesses | 10 | Each pair of fresh syncs that don't overlap |
| A broken transfer goes on, and leaves nothing wrong behind | 36 | `--max-bytes` from 1 to 100 kB, which ends calls in every stage; cuts and kills. Only `brokenlink_test.go` counts the bytes |
| `sync --quick` exits 0 only after the hand-over, keeps the boat's commits, and brings what the stations had | 9, 144 | Both tools now call it. In calm, the recorder also wants every commit that was fresh 2 s before |
| `--max-bytes` exits 3 at its limit, with at most 70 kB more | crew.md | The recorder, for syncs that exit 0. The others print no count |
| Above 24 stations: one connection a pair, only witnesses asked for roots, and builders told of gaps | 14 to 17, 58 | Fleets of 30, with commits whose new ids all fall in one gap |
| A deposed or benched station costs only time | 15, 55 | Paused and slowed leads. **No run has a queue of minutes:** only the simulator has |

The recorder was amended to slow stations, to aim at leads, to pad some commits into large epochs, and to make those syncs. Its build logs each command's clock and each appointment, and is otherwise the same.

### The changed tests
Each was read against `d3ab02e9`, or against its first form if it is newer.

| Test | As strict as before? |
|---|---|
| `brokenlink_test.go`, half a ration off each download | **No, and narrowed.** It was added after the test was written. Four of the five downloads stay within the tenth without it, and no longer get it. Many records across restarts cost 8.6 and 11.2% more, so **that case misses the tenth** and keeps 40 kB |
| Its 1,000 bytes for each connection, its wait at the first cut, and 3 s for 1 | The first was always there, and hides 5% on a link that carries 20 kB at a time. The others change no count |
| `falserows_test.go` | Stricter. The call must settle without the planted value, and the rogue be named. Its three known bugs are ordinary tests of the seal |
| `follow_test.go` | Yes. Still 60 mangled orders, and nine kinds of garbage, of which one more must end in a root. The rogue now waits to be on the sequencer's side, or it would get no order |
| `leftbehind_test.go` | The deleted test's subject, the stations' signed lists, is gone |
| `uncopied_test.go` | Stricter. No false base may be given a job, and the true one must be |
| `datum_test.go` | Stricter where a record lies in the margin. With all on WGS 84 it wants a refusal where it wanted the answer, as the product can't tell the two apart. The answer must come with `_margin=none` |
| `undonerescue_test.go` | Stricter for one case, which lost records. **It asks less** where the originals have arrived: a refusal, and not a revert that spares them. The changelog says so |
| `confirm_test.go`, now `filling_test.go` | The same calls with `copy` refused. With walks refused too, they must wait and lose nothing, as two sides require |
| `replay_test.go` | Harsher: both builders go at once. `TestACollectionSparesTheCheckpoint` skips segments that were built in part, and fails if that leaves none |
| `newrecords_test.go` | Stricter: a known bug is an ordinary test, and counts its record |
| `splits_test.go` | It pins a new rule, and as exactly: a revert moves records back and tells of the split, where it left them |
| `TestCopiesAreListedAndCompressedOnce` | The same equation, on a fixture made to fit it. **Nothing now shows it for small segments,** where it no longer holds. That is a cost, and no promise |
| `bench aged`, 19 requests for 18 | Yes. One was added, and its answer is checked |
| The page's mocked sync | Yes. It gained `settled`, which a real fresh one has, and wants the same words |
| The simulator's `catch` | Yes, again: 300 seeds, and 900 for the one bug that is named |
| Its incomplete rows | Yes, again. With the sums off it wants the words of sides that differ, and with them on those of the indexes |
| Its `missLimit` | **No.** 18 cases only log a miss of their limits on time. The known issues list that |
| The scripts and tests that came with the new rules for deposing, benching, gaps and copies | They only add cases. No limit, seed or workload of an older one changed |

### Two rare failures
- **`TestACustodianIsSentOnlyWhatHasChanged` counted padding.** Of what one edit added to four stations' packs, 41 to 48 kB were nodes and notes in each of 34 runs. The rest was zeros,
  which keep the two copies of some notes in different sectors: 5 to 26 kB, by where each happened to fall. Three of those runs passed 64 KiB, a limit that was set for three stations.
  That limit now holds for the three that grew most, padding and all, and all stations together get 52 KiB without it.
- **`TestSegmentsThatAreLostWithTheSequencerAreReplayed` did not fail** in 40 runs at loads of 100 to 300, which took 11 to 55 s. No cause was found.

### What broke
**A boat could sail without its query's data, and without a word** (promise 52, the recorder's seed 9810). `sync FILTERS` fetched 3 MB into a cache of 300 kB, and a collection dropped it two seconds later.
The sync now says so if it has brought more than the cache keeps (`TestASyncSaysThatItsQuerysDataWillNotStayInTheCache`). What earlier commands had fetched isn't counted, so the promise has that exception.

**A sync that `--max-bytes` ended after its count left the next one too few records to look at** (promise 82, seed 10001). The stations had listed no conflict for the first root, and two arose before the second.
`conflicts` was right. Such a sync now leaves all its records to the next (`TestASyncThatEndsEarlyLeavesAllItsRecordsToTheNext`), and a limit that is reached just after the report no longer takes it away.
A process that is killed at that moment still leaves only the stations' list.

**Two small syncs had no end for 94 s among 30 stations** (promise 14, the checker's seed 9931), at a load of 275, while a station was wiped and another joined. Small epochs took 10 to 20 s.
Small calls deposed two honest sequencers within 61 s, and each successor began epochs again. Nothing was lost. The partner's word [now excuses](deposing.md) small calls too.
Three such windows and a whole seed then passed on 30 stations, but mostly at lower loads, so **that is not shown to be the whole cure.**

### The runs
None was repeated or dropped. Fleets have six stations unless it says otherwise. The recorder's profile is `core`, with a retention of 4 s where it says short.

| Build | Tool | Passed | Failed |
|---|---|---|---|
| `d72fd089` | Recorder | 9803; short 9811 | Short 9810 (above). 9801, of 30 stations, judged no first answer of an old or empty station |
| | Checker | 9810 | 9802, of 30, was stopped after 20 minutes. Its record faults only three calls that this killed |
| `ec8bbe12`, with the new deposing, benching and gaps | Recorder | 9900 to 9902; 9900 of 30 | |
| | Checker | 9900 | 9931, of 30 (above) |
| `a518bc76`, of the full size | Recorder | 10000, 10003, 10010 to 10013, 10100; short 10021 to 10023; 10031 of 30 | 10001 (above). 10002, short 10020 and 10030 of 30, by the judge (below) |
| | Checker | 10040, 10041, 10050, 10051; 10060 of 30, with only `window-join` | |
| `a9274327` | Recorder | 10230 to 10233 | |
| | Checker | 10220 of 30; the liar's 10200 to 10202 | The drills' 10210, in one of 33, by the checker (below) |
| That with custody's machine, `7ae40a5b` | Recorder | 10300 to 10303; short 10310 to 10313 | All six of `roster` and `upkeep`, by the model (below) |
| | Checker | 10320, 10330, 10331 | 10321 was stopped after 6 minutes, and not judged |
| `aaed726f`, with that machine merged | Recorder | 10500 to 10502, 10600, 10601; short 10610 to 10612; 10620 of 30 | 10602, by the judge (below) |
| | Checker | 10630, 10640, 10641 | The drill `random-reverts`, 10700, by its model (below) |
| `a9bc1bd2` | Recorder; checker | 10800, short 10810; 10820 | |
| `3f0b50e6`, with sharing in harbours and the last benching | Recorder | 10900 to 10902. Whether its boats shared was not seen | |

**No commit was lost, no record was wrong, and no stale root was called fresh,** but for two records that outdated models have otherwise. Stations peaked at 591 MiB.

| The tools' own errors | Seed | Now |
|---|---|---|
| A put exited 3 and changed nothing, as its own serving peer was paused | 10030 | Allowed if it says so, and that pause overlaps it |
| A patch of one coordinate at a collected root was refused, as promise 165 requires | 10020 | Allowed for just such a patch |
| `sync --no-wait` had handed a swapped commit over, and still carried it | 10002 | It is owed to the next sync that waits |
| `all_copies` was true while two stations were only slowed, which the judge took for a pause | 10602 | A slowed station is not away |
| A drill killed a station, and so that station's command | 10210 | Allowed for that one command |
| After an import, a delete of its row and the import's revert, the drills' model has the delete's revert bring the row back. The product lists it as left alone, as `d3ab02e9` does, and no fault is needed | 10700 | **Not mended.** A row whose import is undone should stay away, but the manual doesn't say so |
| The model outside `core` is that of `d3ab02e9`. It lacks the conflicts of sheets | 10400, 10401, 10410, 10411 | **Not mended.** All 17 records had been written by a sheet |
| With no sheets: it lacks named rows. It brought a record back whose put and import were both undone, and misread a row in `pending --edits` | 10420, 10430 | **Not mended.** Nothing else was faulted, so repairs, damage, joins and retirements held |

### Late exits
The recorder counted 87 that came over 2 s after their timeouts, in runs that logged the clocks.

| Exits | Since what the timeout ran | Verdict |
|---|---|---|
| 60 | Nodes, segments checked, or another answer that was new | In time |
| 23 | A sync's last word of work ashore, mostly while leads were lost | In time by that, but for one that was 0.1 s over. Some of that work came to nothing: one sync took 10 s with a timeout of 3. This is `TestKnownBugManyBriefTriesRenewATimeout` |
| 2 | Many quick fetches, which the log leaves out; an epoch's second try | As documented |
| 2 | The start. A `tag --share` and a `commit` had 2.2 and 2.6 s that were not on the clock | **Not explained.** The load was over 200 |

### The tests of custody's machine, and others of the last changes
| Test | As strict as before? |
|---|---|
| The unit tests of the copier and the pass | Their cases are scenarios in `custody/share`, which pin every action and its time. The two of a pass that gives way to a `repair` have no like, as a repair now runs its own machine |
| `TestARootThatIsTaggedWhileTheOthersAreAskedIsNotGivenUp` | Yes. It tags at the first question, as there is no second. Without the check of tags in `giveUp` it fails five times of five |
| `TestTopDiffs`, without its voided cases | Yes. Diffs now belong to one round, and go with it |
| `TestCongestion_redoingDoesNotFeedItself` | **Otherwise.** 1.1 times for each of two seeds became 1.05 for the sum of four. That is stricter on average, but one seed may take 1.2 |
| `TestArrivals_amongHundreds` | It pins a new rule: a steady load's first epoch is cut after 21 s, and not 14 |
| `bench scale`'s waits for copies | **No.** One that runs out, or fails, is now a mark where it was a failure. So a run no longer demands `all_copies`, and only its last `verify --all-copies` shows the copies |
| `TestNewSequencer_keepsNearToTheSides` | New. Its limit of 15 stations was set after seeing 11, but 79 moved without the change. It has one seed |
| The new tests of benching, and of a harbour's liars and slow boats | Sound. A neighbour lies only from its first node, and no test bounds what it costs in time. `TestBoatsOnOneLANFindEachOther` only gained a check |
| `TestDifferenceEqualsWhole` | Stricter: its model hides more, and it publishes older roots |

`TestADamagedPartIsSentAgain` waited for ever in 5 runs of 16 on a busy machine. If the link broke before the station had begun to read, no part was kept, and the set-up tried again at a gate that stayed shut.
Each try ended within its timeout. The set-up now breaks the link again, and the checks are the same. It passed 60 times of 60.

## The last check of the two sides
Whoever made this check wrote none of the stations' code. The build is `312688d4` unless it says otherwise. **No commit was lost, no record was wrong, and no stale root was called fresh.**
One command was wrongly refused, which is fixed. Two fleets of 30 stopped settling on an overloaded machine, and those two runs could not be judged for losses.
The first quarter of an hour had a load of 400 to 600 on 16 cores, from running too much at once. It then fell from 300 to 50.

### The recorder's other profiles
They no longer predicted contested reverts, sheets, or edits of pending rows, and left such records unjudged. The model now has named rows, scopes and the conflicts of sheets.

| Option | Why not, or why |
|---|---|
| Predict every revert's edits | Those depend on what was aboard. It would be the product's rule again, and no check of it |
| **Read such an edit's bytes, and judge what it does** | Chosen. A scratch build prints them in `history`. The model merges them as any edit. A revert must take back or list each change, and erase nobody else's value. A sheet must spare another member's correction |

A build whose reverts erase concurrent edits, and whose sheets replace others' corrections, failed 56 times in one run. All 36 kinds of falsified answer are caught, one line at a time.
Of 7.0 million records compared below, 1,373 were held only against other answers, as an edit's bytes were never seen.

Seeds 11001 to 11028 served to make the model, on earlier builds: 24 runs, and the broken one. Five failed, each by a gap in the model that was then closed, such as a `resolve` that writes a restore.
In nine, the scratch build printed no bytes by mistake, so they judged less.

### The runs
Fleets have six stations unless it says otherwise. No run is left out.

| Check | Passed | Failed |
|---|---|---|
| The recorder: 14 seeds of `core`, 5 of `mixed`, 3 each of `upkeep`, `roster` and `retention`, one each of `large` and `loss`. With seed 12030, 72,309 calls and 1,305 faults | 28 of 12000 to 12029 | 12018, by the product. 12015, by the judge, which didn't know a rescued `resolve`. That record passes now |
| The recorder, on 30 stations | 12030 | |
| The liar: 35,422 lies beside 189 faults, and 19.7 million records | All of 12100 to 12114 | |
| The liar among 30: 10,784 lies beside 49 faults in those that passed | 12122 to 12125 | **12120 and 12121** |
| Those two again, to find the cause, at loads of 50 to 250 | Both | |
| An upgrade of six stations and four boats from `d3ab02e9`, with pending imports, reverts, tags and kept areas, and a boat at sea. 56 openings were killed | All 309 checks | |
| The 285 outside reproductions | 282 | Three scripts that are out of date (below) |
| At `e6e35fb2`, with the fix: the recorder; the checker with `hostile-station` | 12040 to 12042; 12130, and 12131 of 30 | |
| At `dd4fa0f9`, where stations hang up on a deposed sequencer: the recorder, with 26,938 calls and 462 faults. It aimed 62 times at a lead | 12300 to 12307, and 12310 of 30 | |
| The same build: the liar, which led at the start of every round | 12320, 12322, 12325, 12327, and 12330 of 30 | |
| The same: the checker, each seed with a hung and a hidden sequencer | 12342, 12346, 12350 | |
| The same: upgrades from `d3ab02e9`, and from folder versions 8 and 9 | All 919 checks | |

At `314dab19`, five more fleets of `d3ab02e9` were upgraded, with one to six stations, and one fleet each of folder versions 0 to 7. All checks passed.
The recorder's stations logged no deposal at `dd4fa0f9`, and the checker doesn't count them, so **these runs are not known to have met that last fix.**
Stations peaked at 588 MiB. At `312688d4` the recorder couldn't judge 1,316 answers, and the liar's runs that passed couldn't judge 34. Six writes at a paused peer exited 1, which is a proved limit.

### What broke in it
**A `resolve --root` exited 1 just after a split had healed** (promise 74, seed 12018). Its root was of one side, and the boat's own sync took the other side's meanwhile. The command had compared roots
before that, and took the refusal for a fork's. Nothing was written. `d3ab02e9` has the same lines. It now looks again if the head has moved (`TestACommitOnOneSideOfASplitWhileTheHeadMovesToTheOther`).
Whoever made this check made that fix.

**Two fleets of 30 lost all their links for six and eleven minutes** (promises 14 to 16, seeds 12120 and 12121), until the checker gave up. 85 calls failed and eight never ended. No answer was wrong.
No network fault was on, and both began in the same minute, at a load of 600. Dials got no answer. The checker forwards each packet itself, in four threads, and the recorder's 30 stations, whose links are the kernel's,
passed in those minutes on the same cores. So **a starved checker is the likely cause, which is not proved.** One fleet had not recovered when the load had halved, and the stations' own dials may have kept it so.
In 12121 some calls hung from two minutes earlier, amid deposals. [A deposed sequencer that led alone](bugs/a-deposed-sequencer-leads-alone.md) could do that, and was not yet fixed in this build.

| Reproduction | Why it fails | A copy that is brought up to date |
|---|---|---|
| `early-protocol-1-boat-misreads-records` | The old build can't read a new token, so it is refused with exit 2. The script wants 1 | Passes, at `e38d891b`. It no longer gets as far as the station's refusal |
| `repeated-transfers-count-as-progress` | It wants an end within 110 s. The upload now goes on after each cut, and gets through in 118 s | Passes, at `e38d891b`. It demands exit 0, within 240 s |
| `empty-list-drops-pending-deletes` | It looks for a source file that has moved | Passes |

Those copies have had no second reader. At `314dab19`, `long-voyage-can-never-be-handed-over` ran out of its 20 minutes. Its set-up takes eight minutes of processor time, as pending writers cost their square, and about as much at `d3ab02e9`.

### Its late exits
Of the recorder's 2,441 timed calls, 171 exited 3 over 2 s after their timeouts, counted from their start. Only seeds 12025 and 12028 had none, and 12030 had most, with 25.
By the clocks' logs, 164 ended within their timeout and 1.5 s of the last renewal. That is generous, as the log doesn't tell a peer's calls with one timeout apart. The other seven were all at loads of over 400:

| Seed | Command | Timeout, s | Took | Past its timeout, since the last renewal |
|---|---|---|---|---|
| 12006 | `keep`; `log`; `commit` | 1; 1; 5 | 5.4; 3.0; 13.7 | 3.9; 2.0; 1.6 |
| 12007 | Two of `query` | 1; 2 | 3.1; 8.1 | 2.1; 1.8 |
| 12030 | `tag`; `commit` | 3; 2 | 5.6; 4.3 | 2.3; 1.5 |

Commands took over a second to start then. The `keep` has 2.8 s after its last wait that are **not explained.** Seeds 12040 to 12042, at a load of 65, had ten, all in time by their renewals.
The checker only counts such exits: 554 with the liar among six, from 133 in a seed at the highest load to one at the lowest, and 126 in the four seeds of 30 that passed.

At `dd4fa0f9` the checker counted 85, and the recorder 37, at loads of about 100. **Two of those were late, both of `sync --timeout 3s`.** One wait lasted 4.7 s in a split (seed 12305), and one 5.2 s while 30 stations
restarted (seed 12310), where promise 14 allows 4.5. Nothing renewed either, and why they ran over was not found.

**No test is expected to fail for this,** as the lost links and the late exits showed by chance, on an overloaded machine.
