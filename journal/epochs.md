# Epochs: the second shore

**Problem.** [Rounds](settling-rounds.md) were serial, and all or nothing. One fetch that timed out threw away everybody's work. The coordinator looked
through all waiting calls at each step, so with 250 stations and 1,500 calls its one core did nothing else, the others took it for dead, and
[the load never ended](scale.md). Its decisions were spread over goroutines, locks and timeouts, so that a fault showed only in real time and did not replay.

**Aim.** Work has a name, and its result depends on nothing else. A timeout changes who is asked, and discards nothing. No station's work for a call grows
with the queue. The protocol is state machines. [docs/protocol.md](../docs/protocol.md#an-epoch) describes what was built.

## Choices
Unless a row has figures, it was reasoned and not built.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who lists an epoch's segments? | The sequencer's station, from the top tree and a short cover of each call's keys | Each owner for itself, as proposed. The next epoch starts on a partial root, so that would have to be spread to every station first, megabytes of it, before anything could start. The price is a pause before each stage, [of 3 s or more](#250-stations) when 39,000 segments change |
| Who builds a segment? | Whichever of its three custodians has least so far | A fixed owner for each group. Segments' sizes vary as widely as their mean, and a hot species falls in few groups. With weighing, the busiest of 26 stations had about 1.1 times the mean of rows |
| How does a call say where its edits fall? | Paths in the top tree that its station had, which stay valid as the tree changes | A bitmap of groups. That names the stations but not the segments, and 250 stations have 15 million ordered groups |
| How do epochs overlap? | The documents alone make a partial root, on which the next epoch's documents are built | Naming bases by epoch, so that owners keep chains of unpublished segments. A partial root is an ordinary tree, and `settle` needed no change |
| What waits at the sequencer? | Only offers that it can work on, and a bounded share of each station's. Others are returned, and offered again | Parking them there, as the rounds did. Each parked request had to be looked at after every root, which was the square |
| How does a station know that a root is fresh for a call? | The answer names the call's number | Broadcasting a high-water mark for each station with the root. It would grow with the fleet, and small and large calls end out of order |
| What if an epoch can't finish? | It is cut again in halves, until the calls at fault are alone | Working out which runs need the missing group. That is known for documents, but for indexes only once the documents are built. Halving needs no theory of the fault, and also isolates a commit that spoils the sums. **It delays the innocent:** [25 s against 7](simulator.md#results) |
| How does a new sequencer find finished work? | The next in line holds the offers of the large epochs, and makes the same ones | Keeping epochs on the witnesses' disks. Losing them only costs time, so they need no disk. In 90 simulated failures no large job was built twice |
| Who says that a run is in hand? | Its other holders | The sequencer, which would hear from every inbox every 2 s |

### Why not Raft
A consensus library would give one sequencer and one order of epochs. We need neither: any order gives the same root, so two sequencers only waste work.
And it would take away two things that we do need. Both sides of a split must go on settling, where Raft stops the smaller. And a station may come back with an
old or empty disk, where Raft assumes that a disk never goes back; etcd and dragonboat stop on a lost log (etcd#10254 and dragonboat#256, which we did not
reproduce). What must not be forgotten is only which roots were called fresh. [The witnesses](freshness.md) do that in one round trip. We did not build the Raft version.

The other large alternative, [leaves of keys and digests](thin-leaves.md), was prototyped and lost.

### What went
The coordinator's lingering for uploads that were about to end, with its forecast and the `expect` method; starting a round over with a larger batch; sharing
one request among calls without commits; building small index jobs on all three custodians and comparing them; offering a run before it is on two
disks; and the retrying of whole rounds. Building on three custodians and offering early each saved a small call a round trip, and small calls are slower without them.

## Measurements
All are on virtual machines of one core, in four sites 50 to 300 ms apart, with 0.5% loss and 1,500-byte packets. Times are in seconds, as the median and the worst.
The judge found every answer right: 483 on the small fleets, and 581 on the large.

### 26 stations
Two fleets ran side by side, each with 20 million records at first. A run is two bursts of ten large calls, a minute apart, with ten small calls among them.
Run 1 had three bursts and fifteen small calls, so its worst is the worst of more. The atlas grew from run to run.

    scale run --records 20000000 --calls 20 --burst 10 --small 10 --ageing 20 --phases calls ...    # for overload, --calls 80 --burst 80 --small 0

Runs with the same number were made at the same time, and the builds changed places between 3 and 4. CPU and bytes are of the mean station.

| Run | Build | Survey calls | Scattered calls | Small calls | CPU, s | Sent, MB |
|---|---|---|---|---|---|---|
| 1 | Rounds, `f704318` | 41.4, 50.8 | 45.6, 48.6 | 3.5, 5.0 | | |
| 1 | The first epochs | 46.6, 60.3 | 49.6, 57.1 | 4.2, 7.3 | | |
| 3 | Rounds with sums, `383ca7c` | 44.9, 61.3 | 49.6, 58.2 | 3.0, 4.3 | 24.2 | 404 |
| 3 | Epochs, about `d110210` | 41.5, 54.6 | 50.1, 55.0 | 3.9, 5.1 | 26.5 | 399 |
| 4 | Rounds with sums | 49.8, 59.2 | 48.1, 57.6 | 2.8, 6.0 | 23.8 | 407 |
| 4 | Epochs | 36.5, 53.3 | 46.1, 52.4 | 3.6, 5.5 | 26.1 | 396 |
| 5 | Epochs | 40.2, 53.2 | 47.9, 54.6 | 3.5, 5.6 | 26.3 | 375 |
| 5 | Epochs with [fewer bytes](station-bytes.md), `86a2bc3` | 43.2, 52.3 | 48.4, 54.1 | 3.1, 6.7 | 27.8 | 318 |

So **at this size epochs are hardly faster.** The slowest call gained 6 s on the rounds beside it in two runs, but is no better than `f704318` was in the first.
Stations use a tenth more CPU, and the median small call takes 0.8 s longer. Run 2 was [the third copy](third-copy.md).
[Three alternating runs of each](earlier-figures.md#rounds-against-epochs), on 16 stations, show no gain in the slowest call, and up to 31% more CPU.

**Overload.** Eighty large calls began at once. With epochs all ended, the last after 328 s. The mean station's machine was 66% busy, **which misses the target of 85%,** and the
busiest used 1.26 times the mean CPU. No station was taken for dead, and none passed 574 MiB. Epochs of 20 calls ended 55, 70 and 97 s apart, so throughput **did not stay at 90% of its peak,** though the
later ones had more of the scattered calls and shared the cores with queries. The rounds beside them left nine calls unfinished after 510 s. That is **no fair comparison:**
the stations' disks of 8 GB filled up during the run, and more of them in that fleet. For the same reason neither fleet got to the final check of its root.

### 250 stations
[The earlier figures](earlier-figures.md#250-stations-with-copies-on-the-boats-path) have the results. The load that had never ended took 513 s, in epochs of 32 million edits, with about 1,100 runs waiting.

In the first two bursts of 100 calls the slowest took 116 s, while the mean station was idle for 60% of the time. A profile of the sequencer showed why. It was saturated, by work that was not its own.

| It was | Because | Now |
|---|---|---|
| Serving walks, for 5.8 s of its 35 s of CPU | A burst rewrites most of the top tree. Stations gave their feed 3 s, and we infer that many then fetched it from the sequencer | They wait for as long as frames keep coming |
| Holding a boat's rows | Boats chose it like any station, and every job of the next epoch waited for its rows, up to 36 s | In a fleet of over 24, boats pass it over |
| Turning 249 covers into keys, twice, for 2.4 s | Each holder has rows for most segments | Covers are joined as numbers first, and rows that lie nearly everywhere are pulled by all |
| Composing a reason for every station in every ping, for 1.5 s | That is the square of the fleet | It stops at the first |

Together these took the slowest call to 89 s, and to 97 in a second run with `sync FILTERS`. They were not timed apart. The 89 s went like this.

| From, s | What |
|---|---|
| 0 | Uploads. The first call to arrive gets an epoch of its own |
| 17 | Documents of the next 72 calls |
| 27 | Their indexes: 3 s of listing, and then every station pulls from every other and builds. In the run before, the median job took 19 s and the slowest 26 |
| 65 | The rebase of ten small calls, the vote, and those boats' queries |
| 65 | Meanwhile, the indexes of the 27 calls that came too late. They change nearly as many segments |
| 85 | The vote, and the last queries |

[A model of costs](simulator.md), which runs the same state machines, puts the largest gain in taking copies off the boat's path (83 s to 66), and then in letting a segment that splits stay with its group (to 73).
Under overload it gains most from taking each station's calls in turn (78% of the peak to 91% or more). The last [has since been built](replacing-the-sequencer.md#other-changes-to-the-sequencer).

Two other remedies were passed over. Weighing stations by their past speed would not shorten the tail, as a job's time and the same station's in another epoch correlate by only 0.2 to 0.5.
Waiting for late uploads would save the third epoch only if none at all were left, and by our estimate would cost the median call 10 s.

**Losing the sequencer** in the middle of an epoch, the next in line finished that epoch from the jobs that it found, 20 s later. Then it stalled, until the first came back and built the
epoch again. We infer that the rebase was fetching the few hundred small runs that the first had settled meanwhile: a station with one core read them one at a time, two round trips each.
They are now fetched 32 at a time (`996cec4`). That was tested, but not run again on this fleet.

## Wrong guesses
- **That overlapping epochs would make a burst faster.** The estimate was 38 s. The first version took 60 s where the rounds took 51 beside it. A burst of ten calls
  costs each of 26 stations about 29 s of its one core, the network's tunnel included, however that is ordered.
- **That a job could wait for all its rows.** The rounds started on a segment once every source had passed it, and we dropped that as one mechanism too many.
  Every owner then waited for the slowest holder, with an idle core. It is back (`d110210`).
- **That the next epoch should be cut as soon as it can be.** The second epoch of a burst was then cut a moment before the last uploads ended, and they made a third.
  It also shared the cores with the first one's indexes, which delayed those calls and gained nothing. It is now cut when half of those jobs are built (`2089312`).
- **That a segment's cost is its rows.** One that splits must be fetched from its old group and shipped whole. Those made the slowest jobs, and are now weighed.
- **That [putting off the third copy](third-copy.md) would help.**

[The simulator](simulator.md) and [a rogue station](attacking-the-epochs.md) found the bugs.

## Not solved
[Replacing the sequencer](replacing-the-sequencer.md) has dealt with its hung disk, a cut link to it, and its coming back.

- When a split heals, small calls everywhere wait until the other side's large commits are merged.
- A call that is under way at a station whose disk hangs waits for its own timeout.
- With a whole group down, large calls that share a job with one that needs the group are still halved with it.
- An owner whose well-formed results spoil the sums gets the same share again, as nothing shows whose result was wrong.
- Each stage ends with 3 to 10 s in which most stations wait for the slowest.
- Nothing bounds the size of an order. One of over 80 MB is logged and dropped, and an offer of that size is returned to its call.
