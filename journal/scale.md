# Climbing to the stand-in fleet

[`tools/scale`](../tools/bench/scale/README.md) is the scenario. This is why it is as it is, and what broke at each step.

## Checking answers that nobody can hold
The port-call benchmark's oracle keeps every edit in one process, and scans the base for each query. At full size that is 140 million
edits and 8,000 queries. We first meant each machine to add up its own edits for everyone's queries, which needs the queries sent
round and spends the fleet's time. Instead boats record only a digest of each answer and the markers at its root, and the judge makes
all records once, afterwards, anywhere. That needs voyages that never correct the same record, so each gets a **plot**: whole cruises
on one ground, or stripes of random ids. The price is that large calls never conflict. The probes cover conflicts.

The benchmark's digest is a sum over fields. Summed again over records it would not see two records trade a field, so it is hashed first.

One atlas must take both profiles' edits, so some of the records have random ids, and scattered corrections fall only among those.
That was a tenth in all the runs below, so **their scattered calls cost what they would in an atlas of a tenth of the size**. It is now half.

## One run that measures everything
The full size costs 17 core-hours a minute, so it gets one run, which must not need a second try or a hand.

**Two sizes in one run.** The load pauses after a tenth of each kind of id, for the lone calls. Those calls correct records of that tenth, and later
ones keep clear of them. We first drew their queries from the first tenth of the serial numbers, half of which are not loaded by then: for 10,000
and 2,000 results, the answers had 21,008, 5,053 and 0. They are now drawn from loaded records, and compared in bytes for each result.

**What a call costs in all.** At 250 stations the lone call was charged 239 s of station CPU, but the stations had been checking the load's copies until
just before it, and no idling was subtracted. No status says when that checking is over, so a station now waits until its own CPU is quiet. The boat tells the stations
when it has its root, through the board, so "until the root" includes up to half a second more. Reading their metrics several times a second
would be more exact, but would add to the CPU that it measures.

**A dead machine would have failed every scattered call,** as each corrects records from all over the load, and a patch of a missing record is refused.
Other boats now load what it left. With 12 stations and 30 boats in network namespaces, one machine never started and one was killed as the load began.
The run ended by itself, and all 75 answers were right. It lost 40 s waiting for each machine, and 15 s to load the rest.

**The checks at the end** took this much station CPU for 2.4 million records on 12 stations at `a6994b8`, in turns on a busy machine:

| | Three runs, s |
|---|---|
| `verify --ashore` | 27, 35, 27 |
| `verify --ashore --all-copies` | 73, 61, 59 |

`verify --ashore` took 24 s on 250 stations, so we expect about a minute for all copies of 300 million records. The judge runs afterwards and elsewhere.
From a sample of 2% of the voyages, it needs about 9 minutes of one core at full size. The board used 5.8 s of CPU and 154 MiB for 1,000 simulated machines, ten steps and 32 MB of notes.

**Preparing calls during the load** was considered and not built. A boat must fetch the records that it corrects, so it can't begin before they are loaded,
and going to sea took only 22 to 28 s at 250 stations. Joining took 4 s. The time is in the load and the bursts. Steps that are not on the clock no longer wait 2 s for a common start.

## The test network
The machines' kernel has no `netem`, so delay and loss are the network's: each site adds 25, 75, 100 or 150 ms to what it sends, and
round trips are the sums, inside a site too. Boats get a namespace, NAT and `tbf`.

Packets go through a tunnel that runs on the machine's one core. With 1,500-byte packets, 12 stations sending plain TCP to each other
got 117 to 137 Mbit/s each way, at 90 to 99% of that core. One flow alone got 144, 120 and 70 Mbit/s at 50, 150 and 300 ms. Over a whole
run the tunnel took as much of a station's CPU as the station did (115 s and 110 s). **A byte between stations is dearer here than on a real network.**

## One machine: 340 peers
40 stations, 300 boats and 600,000 records at `c5e1b37`: every phase passed, with 636 answers checked.

With 250 stations joining at once, the founder used 33 s of CPU and sent 105 MB, and stations took each other to be down 369 times. Every change
of the roster had it ping everyone, and every ping traded whole rosters. Stations now trade only what is news, and a large fleet pings
once a second regardless: 13 s, 40 MB and 13 times at `bd2ffd4`. One run each, on a busy machine.

    scale local --dir D --machines 270 --stations 250 --records 100000 --phases up

## Twenty machines
12 stations and 40 boats, 2 million records, bursts of three large calls 40 s apart. One run of each build; machines vary by up to a factor of 2.

| | `94afa11` | `c5e1b37` | `7d51666`, one burst on the same fleet |
|---|---|---|---|
| Load, s | 99 | 122 | |
| Lone call, s (F is 15) | 28 | 37 | |
| Survey calls in a burst, median / worst, s | 74 / 82 | 89 / 104 | 51 / 52 |
| Small calls, worst, s | 2.8 | 4.4 | 3.5 |
| Herd, one query / many, worst, s | 39 / 46 | 17 / 32 | |
| Four calls through a power loss and a site cut of 50 s | 112 s at worst | **none done in 220 s**; all settled later | |

No answer was wrong. What broke:

- **Rounds are far slower than on one machine**, with stations under half busy. Most of their requests' time is in shipping copies.
- **A round with a fault in it is done twice.** At `c5e1b37` one round of the four calls took 118 s, and then another of the same runs took 69 s.
- **`log` fetches every edit** of the commits that it lists: 33 s for 638 commits. `log --writers` now reads only the root's log. Having each
  boat merge its commits into the last root also worked, but each then asked every station for runs.
- **`keep`s on one peer wait for each other**: 30 ranges took 22 s at 150 ms. The scenario queries them side by side first.
- **The checker's judge was wrong here.** It took two roots with the same probes' commits to break promise 2, though they held different voyages.
  It is now told each settled root's voyages too.
- 4,000 tokens would have been 4,000 commands, so `invite` has `--count`.

## A hundred machines
26 stations, 370 boats and 20 million records. One run of each build. [The earlier figures](earlier-figures.md#100-machines-before-epochs) are those that stood in the end.

**The first load never finished a round** (`4f8f364`), and was stopped after six minutes.

| Seen | Cause | Change, in `1b746b2` |
|---|---|---|
| The nearest site's stations had 40 boats each, against a mean of 14 | A boat took the first of three stations to answer | Its own first choice has a head start of 350 ms |
| The coordinator spent 63% of its core collecting garbage | 561 streams of rows, one for each offer and builder, each with a megabyte or so | One stream between two stations; smaller blocks; a round is limited by the number of stations |
| Four rounds were thrown away after their documents | More had arrived each time | Only in the first 8 s |
| Hundreds of notices and questions a second at the coordinator | One for each waiting request, and one for each relayed run | Notices on change, and one question for each station |

**Then the load took 425 s**, with stations about half idle. In one stage the builders had from 52,000 to 425,000 rows. Segments'
sizes vary as widely as their mean, and each went to its first custodian. Now a sample of the keys weighs them, and each goes to the
least loaded of its three (`4bd11a4`): 45,000 to 84,000 rows in a stage of the calls. The two are different workloads, so the gain in time is not known.

We also had a connection between stations restart BBR when data waits on a calm path, as one that shared the link with 25 others
keeps that rate when they end. It is reasoned, and was never run without.

**Calls are bound by the stations' cores.** During the bursts the station had a quarter of its core, the tunnel another quarter, the host
took 12%, and 28% was idle between stages. The profile is flat. Ten calls a minute is about all that 26 such stations can take.

**Faults made calls take minutes.** Of 20 calls through a power loss and a site cut, 15 had not ended after 270 s.

- After the heal, three coordinators each went on with the requests that they had. They slowed each other, and then the true one applied
  the others' 3 million edits again. A request now leaves a stand-in when the station before it is back, and the stand-in ends its round (`84d1782`).
  Then 10 of 20 had not ended, and there was one coordinator.
- A round with a site down took 100 s and more. Each segment with a custodian there was given to a stand-in, which fetched all of
  it, and scattered calls touch every segment. So a blip copied a quarter of the atlas. Now two custodians are enough (`5443211`). This was not run again at this size.
- The test network left one station cut off from one site after the first heal. Each round then lost up to a minute finding that out; nothing remembers it.

## 250 stations
This was with rounds. [Epochs](epochs.md#250-stations) got through the same load.

The step before the full size: its stations and records, with a tenth of its boats. It failed in the load, twice.

At `5443211` the second round settled 32 million edits in 167 s. The third failed after 7 s, with "no peer in reach has chunk", and so did the
rest, mostly for a holder of edits that a builder could not reach. In between, stations were 90% idle. We read three causes from the code, and changed them in `11f8728`:

- A round that follows another builds on a root that has not been spread. All 250 builders then fetched its top tree from the coordinator, for the grid.
  They now use the grid of the last root that was.
- One cut stream among 62,000 pairs of stations made the round do without a station. A pull is now tried twice.
- After a failure every boat was told that it was waiting. It left after 8 s, its edits with it, and that failed the next round.

**That was not enough.** After a restart on `11f8728`, one round of a million edits ended in five minutes. A profile of the coordinator then showed:

| Seen | Cause |
|---|---|
| 62% of its CPU in the collector, with 408 MB live | 1,461 waiting requests, for 370 boats. Each holds its decoded offer, its stream's buffers and its goroutines. The holders of relayed runs had probably asked too |
| 18% comparing logs | `bringInNeeds` goes on checking each request's roots for as long as it waits, though they were found held the first time |
| Dozens of builders reset their connections at once | Most likely it had been silent for 4.5 s |
| A round of 60 requests again failed with "no peer in reach has chunk" | **Not explained.** A builder waits only 4 s for an old node, and this network delays packets between machines that have not spoken for 30 s. It did not come back with 40 stations on one machine, in two loads of many rounds each. A copy that was really missing has not been ruled out |

What to do next, in order: explain that last line, by logging what the chunk is; admit only a round or two's worth of offers to the coordinator, and
let the rest wait at their stations; stop checking needs that are met; give the coordinator no share of the building in a large fleet; and let a round
drop one offer without failing.
