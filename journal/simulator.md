# Simulating the shore

**Problem.** The shore's state machines were new, and most of their code runs only when something fails at a bad moment.
The promise checker runs real processes in real time, so a seed takes minutes and does not replay.

**Choice.** [The simulator](../test/sim/README.md) runs the same machines in one goroutine, with a small model in place of
the trees. A seed takes about 90 ms of one core. In the model a document is the sum of its edits' hashes, and its index key moves with every edit.
A last-writer-wins model was passed over on paper, as it hides an edit that is lost or applied twice whenever another wins.
Real trees were not tried. A second program runs the machines with costs in place of data, to [predict large fleets](#predicting-large-fleets).
The figures are of the design that copied segments before it answered, except under [Copies in the background](#copies-in-the-background).

## Bugs that it found

A seed's history changes with the code, so these seeds show their bugs only at the commit before each fix.

| Found by | Cause | Fix |
|---|---|---|
| Seeds 13, 58, 77 and 99: a job left for ever | Only the stations that an epoch's last assembler had used were told that it was over. Others had jobs from an earlier sequencer, or from an earlier flight with the same name | The sequencer keeps one list of who has jobs of each epoch |
| Seed 664: a call that never ended | A job was built, and its owner restarted before the copy was made. It began again, but lost rows were made again only for jobs that had no result | They are made for any job that is not yet copied |
| Seed 600, and losing the sequencer in a burst: other stations built 21 to 25% of their segments in vain, and calls failed | A new sequencer gathered the small commits of the meantime into a call. That was too large for the small lane, so it queued behind the inherited epochs, whose rebase needed it | The rebase's plan takes all that the tip has |
| The sequencer cut off 18.5 s into the burst: an epoch was built twice | Its jobs were released before the standby had heard that it was published | They stay for another second |
| Counting: 1,965 statements for each of 100 large calls, and 4,225 for each of 4,000 | Each report and tick looked through all of an epoch's offers | They no longer do |
| A disk that stays hung, or one link that stays cut | Nothing remembered a stall, so every stage waited for the same station again | It is spared for two minutes |
| A station that stays 50 times slower | Only a job that stopped altogether was given to others | So is one that takes four times as long as the rest of its stage, and 10 s more |
| Seed 8658: an answer without the call's commits | A call whose root lacked only something else went on without its runs, even to the next sequencer. Its station noticed, so this cost only time | The runs go to each new sequencer |

None of them published a wrong root or a false `fresh`.

## Results

Seeds 1 to 10,000 at `051b918` had no violation. They had 519,194 faults of stations and links, 214,418 of them aimed at a
sequencer, and 968,182 of single messages and actions. 288,367 roots were checked, and 591,740 calls answered.

The times below are simulated, with costs that are guesses. They compare cases, and predict nothing. Each was taken as the fixes above went in.

**One station lost.** Nine stations take twelve calls of 300,000 edits, and a small call each second. The sequencer, its standby or
another station is killed, stopped or cut off, at ten moments. In all 90 runs the others build no segment of a large epoch twice
or in vain, and no call of theirs fails. Small epochs are done again, and are not counted. The slowest calls at other stations, over the ten moments:

| Station | Small call | Large call | Large call, before the fix |
|---|---|---|---|
| None is lost | 2.3 s | 26 s | |
| An owner is killed | 3.0 s | 32 s | |
| An owner is stopped or cut off | 7.7 s | 37 s | |
| The sequencer is killed | 4.4 s | 32 s | |
| The sequencer is stopped or cut off | 13.6 s | 41 s | |
| An owner's disk hangs | 27 s | 58 s | 171 s |
| An owner can't reach one other | 2.5 s | 64 s | 111 s |
| An owner is 50 times slower | 18 s | 64 s | 929 s |

A silent sequencer is replaced after 10.6 s: 4.5 s of silence, as long again for the second try, and 1.5 s for the stations to attach.
**Two faults stop calls for as long as they last.** A sequencer whose disk hangs still answers on its streams, so nobody takes its place.
And a station that can't reach the sequencer, while others can, doesn't look for another way to it. [Both have since been mended](replacing-the-sequencer.md), and the next table improved.

**A whole group down,** of 15 stations. Every call that needs the group says so, and every other is answered. **But those are delayed,
which misses the target.** An epoch that fails is cut again in halves, one after the other, until the calls at fault are alone.

| Calls | Need the group | The others' median | Their slowest |
|---|---|---|---|
| 120 small, two a second | 22 | 1.13 s, against 1.07 | 2.3 s, against 1.7 |
| 30 large, at once | 3 | 25 s, against 7 | 37 s, against 7 |

**Overload,** on 12 stations, with calls of 100,000 edits all at once. Each is told its place, and nothing is built in vain.

| Calls | 10 | 50 | 150 | 500 |
|---|---|---|---|---|
| Edits a second | 121,000 | 178,000 | 196,000 | 202,000 |
| Cores busy | 57% | 83% | 90% | 93% |

On 26 stations with 2,000 segments, 1,200 calls kept the cores 84% busy, and with 180 segments 65%. One epoch's indexes and the next
one's documents share each core and so end together, and then all stations wait for the slowest.

**The sequencer's work,** as the statements that it and the assembler execute for each call, on 26 stations. It rises by 8% from 1,000
large calls to 4,000. The test allows 25% over the least so far.

| Waiting calls | 10 | 100 | 1,000 | 4,000 |
|---|---|---|---|---|
| Small | 2,361 | 430 | 172 | 159 |
| Large | 4,615 | 760 | 286 | 310 |

## Can it fail?

`make test` builds it with eight seeded bugs, by `go build -overlay`, and each must be caught. One builds an index from the rows
of a pull that broke. With the sums on, no such root is published. With them off, the first seed that shows it reports a wrong root.
A build for each bug, and a search from seed 1, took 52 CPU-seconds. One build with a switch for each, and a search from the seed that last worked, takes 7.

Random faults **did not catch a witness that votes before it has caught up** in 500 seeds. One fault now aims at that: a witness forgets, and changes
sides in a split. Pulls that resume from the wrong key are still a weak spot. Skipping the rest of one key took 230 seeds to show, and
resuming several sources from the highest of their keys did not show in 500.

## Wrong guesses

- Calls that seemed stuck were mostly backlog: boats had piled up hours of work for one core. The time allowed for calm was ten minutes, and now grows with the
  commits, as long as the cores are busy. A row that its plan leaves out no longer costs as much as one that is applied.
- Seed 600 also had a call that waited for a commit that no boat was bringing. That was the workload's fault: it gave commits to boats in mid-call.
- Losing the sequencer first seemed to cost nothing, because the small calls in that test were so small that all of them together fitted the small lane.

## Predicting large fleets

**Problem.** A run on 250 machines is dear, and most designs would have to be built before it could judge them.

**Choice.** [`make capacity`](../test/sim/README.md#predicting-times) runs the same `shore.Machine` at every station, with no faults and no data.
An atlas is the sizes of its segments. A call is counts of rows and leaves in some of them. Each station has one core, which its own work
and its packets share, and one link. A burst of 100 calls on 250 stations takes about 10 s to play, and 3,750 calls take four minutes.
It is a second program because the first one's model keeps every key, and its streams don't slow each other.

All times here are in seconds. The real runs are of [tools/scale](../tools/bench/scale/README.md), and were made apart from this work, on
one-core machines in four sites. A call has 200,000 edits, one in five is scattered, and its time includes a query of 4.5 s.

### Where the costs come from

- **Fitted** to one run of 26 stations and 20 million records, by least squares with the first guesses as priors. That never quite settled, so these are round numbers near its last steps: the
  costs of an edit, a row, a leaf and a megabyte, the sizes of an entry and a delta, how much a split moves, and how much the stations'
  speeds differ (13%). That is ten numbers for nine figures, so only their sums mean much.
- **Set by hand** from the same run: a stream's window, the wait at a busy core, a boat's fixed times, and how many segments a call touches.
- **Changed after seeing 250 stations:** a pull costs 3.5 ms at each end, not 1, and reading the covers of a stage a third of what was guessed.
- **Guesses:** the costs of a task, a message, and a node of the top tree.

### How far off it is

"Blind" has the costs as they were before the runs in its rows were read. Only the 47 s of the large load was known, and it was not fitted.
The earlier build cut an epoch as soon as the last had its documents, and built nothing until a job had all its rows.

| Run | Figure | Real | Blind | Off by | Now |
|---|---|---|---|---|---|
| 26 stations, the earlier build (fitted) | A lone call's sync | 16.2 | | | 15.2 |
| | Bursts of 10: median survey call; slowest call | 46.6; 60.3 | | | 43.0; 56.3 |
| | An epoch of the load | 45 | | | 55 |
| 26 stations, `d110210`, three runs | Median survey call; slowest call | 39.4; 54.2 | 43.4; 54.3 | +10%; 0% | 44.6; 54.7 |
| | Median small call | 3.7 | 4.4 | +19% | 4.4 |
| | A station's own CPU; MB sent, in a burst | 13; 195 | 13.2; 192 | +1%; -2% | 13.8; 194 |
| 250 stations, `9afa273` | A lone call's sync | 16.5 | 15.1 | -9% | 15.3 |
| | An epoch of the load | 47 to 78 | 53 | | 53 |
| | A burst of 100: median survey call; p99 | 101; 116 | 76; 89 | **-24%; -23%** | 72; 89 |
| | Median small call; slowest | 10.3; 15.1 | 4.6; 7.2 | **-56%; -52%** | 4.5; 8.5 |
| | A station's own CPU; MB sent | 20.3; 224 | 16.3; 215 | -20%; -4% | 19.1; 216 |
| 250 stations, `d110210` with smaller copies | Median survey call; p99 | 74; 106 | 77; 89 | +4%; **-16%** | 69; 83 |
| | Median small call; slowest | 5.9; 9.0 | 4.2; 6.2 | -29%; -31% | 4.5; 6.8 |

So for large calls it is within about 10% on 26 stations, and **up to a quarter too quick on 250**, where each real figure is one burst, and its slowest call stands for the p99.
In the last run, one epoch was held up for tens of seconds because stations fetched the new top tree from the sequencer, which
also held rows. The model has neither. It predicts a design that works as meant, and doesn't find such faults.

The very first prediction for 250 stations played three bursts a minute apart, where the real run had one: 88 and 101 s for the earlier build, and 89 and 116 s for
the later. That was nearer, by luck. The model's shore takes under 100 calls a minute in such bursts, so they piled up.

### Which design next

The p99 of one burst, as the mean of 8 fleets of 250 stations (48,000 segments) or 24 of 26 (4,900). One fleet differs from the next by about 6 s either
way, so **gains under 4 s mean little**. Rows marked * changed the machines, in a copy that was not kept. The flags are those of `a6994b8`.

| Design | 100 calls on 250 | 10 calls on 26 | Flags |
|---|---|---|---|
| As it is | 83 | 54 | |
| **No copy on the path,** and one fixed builder for each segment | 66 | 39 | `--path-copies 0 --builders 1` |
| The same, if any custodian could still build | 64 | 38 | `--path-copies 0` |
| **Segments stay with their group when they split** | 73 | 47 | `--splits-stay` |
| **One copy on the path,** and either of its two holders builds | 75 | 46 | `--path-copies 1 --builders 2` |
| **Shares weighed by each station's speed** * | 78 | 50 | |
| **No barrier between two epochs' indexes** * | 80 | 53 | |
| Segments that stay, and weighing by speed * | 68 | 44 | |
| Those two, no copy on the path, and no barrier * | 56 | 32 | |
| The sequencer divides and assembles ten times as fast | 75 | 54 | `--costs '{"ListTask":2,"ListCover":0.035}'` |
| An idle sequencer waits 3 s before it cuts * | 82 | 53 | |
| Epochs a quarter as large * | 91 | 53 | |
| For comparison: a megabyte costs a tenth as much CPU | 63 | 37 | `--costs '{"Megabyte":4100}'` |

- Copies that leave the path are still sent, when cores are idle. The gain needs that idle time, and the model charges nothing for checkpoints or replay.
- Segments that stay are the only one of the five that removes work: a fifth of the bytes, and a sixth of the CPU under a backlog. The
  model doesn't charge for moving them later, and an atlas can't grow for ever in its first groups.
- Weighing was given each station's true speed, which a real sequencer would have to estimate.
- On 250 stations, 5 to 7 s pass between an epoch's last job of documents and its first of indexes, all on the sequencer's core.
  `168df6f` has made that cheaper since it was measured.
- **Nothing here brings 250 stations near 30 s.** The last boat begins at 10 s, uploads for 8 and queries for 4.5.

### Backlog and overload

**26 stations, with 200 calls waiting,** over the middle three fifths of them, leaving out the sequencer. Each row is the mean of four fleets.
The hot rows put 30% of every call in one species, and half in one bay. That does no harm, as new keys bring new anchors, which spread the work.

| | Calls a minute | Cores busy | Busiest to mean | CPU a call, s |
|---|---|---|---|---|
| As it is | 19.9 | **74%** | 1.29 | 60 |
| With a hot species and a hot bay | 20.3 | **72%** | 1.28 | 58 |
| If all stations were equally fast | 21.6 | 79% | 1.08 | 59 |
| Weighing by speed * | 21.3 | 78% | 1.13 | 60 |
| No barrier, and the earlier cut * | 20.1 | 77% | 1.28 | 60 |
| Both * | 23.8 | 86% | 1.12 | 60 |
| Both, and hot * | 24.4 | 86% | 1.12 | 58 |

**The target of 85% busy is missed,** unless both changes are made. Either alone gains only three or four points.
The model's epochs of the load were 22% too long, so real stations may be busier than this.

**250 stations, with all boats at once.** Each column is one fleet. The shore takes about 150 calls a minute, so 1,500 are ten minutes' worth, and 3,750 are 25.

| Calls | 375 | 750 | 1,500 | 3,750 |
|---|---|---|---|---|
| Calls a minute, in the middle three fifths | 155 | 147 | 138 | 121 (116 on another fleet) |
| Share of the peak | 100% | 95% | **89%** | **78%** |
| Cores busy | 59% | 61% | 59% | 51% |
| Calls sorted twice; segments built twice | 0; 0 | 0; 0 | 1; 16 | 3; 315 |

Every call was told its place and ended, and no station was taken for dead. But **throughput misses the target of 90%.** The uploads
at one station share its core and end together, so they stand together in the queue. An epoch's 163 calls then come from 14 to 25
stations, which must serve all their rows.
**If the sequencer takes each station's calls in turn,** in a copy that was not kept, the same two fleets settle 148 and 140 of the 3,750 a minute, which is 96% and 91% of that peak.
As it is, but with boats that begin over a minute (`--spread 60s`), the first settles 142.

**A small call** of 1,000 edits on 250 stations, as the mean of 60, one in five scattered. Events are the machines' own, and the rest is modelled.

| | 48,000 segments | 730,000 | Growth |
|---|---|---|---|
| Events at the mean station; at the sequencer | 4.2; 272 | 4.2; 276 | 1.0; 1.0 |
| KB sent by the mean station; by the sequencer | 156; 1,160 | 269; 1,740 | 1.7; 1.5 |
| Nodes of the top tree that every station stores | 480 | 1,340 | **2.8** |
| The mean station's CPU, ms, at a guessed 0.1 ms a node | 71 | 169 | **2.4** |

The top tree makes a station's work **miss the target of 2x**: the call's segments share fewer of its nodes, and it has one more level. A lone
large call is as quick at 730,000 segments as at 48,000, but the p99 of a burst of 100 is 216 s. That is 150 times the atlas that was fitted, so it is only a warning.

### What it leaves out

- Faults, memory and disks. **It says nothing of the limit of 700 MiB,** and a station's queues have no bounds.
- TCP: there is no slow start and no loss, only a fixed window. The price of a megabyte is mostly that of those machines' tunnel and their stolen time.
- Checking copies, collection, heartbeats, and fetching a top tree. A query takes a fixed time, however busy the stations are.
- Growth. The atlas keeps its size, so a load is only its middle, and a segment that splits is whole again in the next epoch.
- Real keys. Rows fall at random in a fitted number of places, and the groups are drawn, not those of package `member`.
- The witnesses' machines: a vote is a round trip to most of them.
- The smaller rows and deltas that came after `d110210`.

## Two seeds that failed
Of seeds 20001 to 24000 at `9506a4f`, with 199,328 faults, two report a violation. Both were traced, and in both the simulator's check asks for more than the design gives. The checks were not changed, and [the sequencer now meets them](replacing-the-sequencer.md#other-changes-to-the-sequencer).

| Seed | Reports | What happened |
|---|---|---|
| 22290 | A sequencer's root lacks commits of its last | It adopted a recomputed root, on a comparison with a tip that had since moved. That vote was not fresh, and its own root was merged in 2.2 s later. The check allows such an adoption only if the comparison showed something to lose |
| 21863 | A call has not ended after three hours | Three stations had four recomputations of 63 million edits to do, and the limit allows for three. With a longer limit the call ended, fresh, after another 15 minutes |

## Copies in the background

**Problem.** A root is now published while each new segment is on one disk, so the check for two disks at the vote had to go, and the machines for
replay had never run. The simulator now plays the copier, the repair pass and readers of returned roots. Four new faults strike a station that alone has
new segments: it is destroyed, wiped or rolled back, or all lose power. Two times in five the sequencer goes too. [The README](../test/sim/README.md#what-is-checked) lists the
checks. Seven new seeded bugs must be caught, among them a checkpoint that runs ahead and a replay that skips documents.

### What it found

| Found by | Cause | Fix |
|---|---|---|
| Three of 1,000 seeds: two panics, and a root that lacked commits of the last | An epoch can now fail after it has made its root. A rebase onto it stayed in the small lane | The rebase is given up with it |
| One owner lost in a burst: others built 10 to 13% of their segments in vain, and large calls took 61 s | The next large epoch starts from a root that is never published. The segments that the rebase replaced were never copied | A vote lists such roots, and the copiers take them too |
| The sequencer lost just after a vote: large calls took up to 45 s longer | Its own segments were lost with all memory of their epochs, so one epoch was replayed in full and the next done again | With eight stations or more, it builds nothing of large epochs. In the cost model that adds 2% to a call on 9 stations, and 0.5% on 16 |
| A lag that never ended | A root was adopted during a vote, and the vote's root was listed after it. No station would ever say that it had that one | The adopted root is listed last |
| Two of 10,000 seeds: large calls stuck for ever | Stations held another sequencer's later root, so they seemed to lag. The call that gathers that root's commits waited for the lag to end | A station that has its share of the heads is not waited for |
| A hung disk: at 2 of 25 moments, calls elsewhere missed the test's limit | Its jobs blamed one holder of rows after another, and each lost all that it had built in every epoch | Only a job's own stall does that, and a suspected owner blames nobody |
| Counting: 13,000 statements for a small call with 20 epochs uncopied, and 99,000 with 320 | Every report and tick looked through them | They no longer do: 8,200 and 8,000 |
| A replay that built nothing | Two sequencers gave it the same name, so it found the first one's jobs | The name has the time in it |

Seeds 1 to 10,000 then had no violation, in 561,482 faults. 14,898 struck an only holder, 3,785 of them with the sequencer, and 37,385 replays were checked. The sequencer was spared after that, and seeds 10,001 to 16,000 had none either.

### What a loss costs

These are simulated times on nine stations, with costs that are guesses.

- A builder is lost at the vote. It had built 35 of 268 segments, and exactly 35 are built again. The root can be read after 4 s if it restarts empty, and 9 s if it falls silent.
- The sequencer is lost with it. One replay sorts only the last commit. It builds 39 segments of an atlas of 259, and 44 of one of 3,960, in 11 s either way.
- If copies are made far dearer than building, they lag by 167 s under 150 calls and 172 s under 450. Without `maxLag` that was 532 and 1,795 s.

The slowest calls at other stations, in the burst of [Results](#results). No other station builds anything in vain.

| Station | Small call | Before | Large call | Before | A reader waits |
|---|---|---|---|---|---|
| An owner is killed | 12.0 s | 3.0 s | 43 s | 32 s | 12 s |
| An owner is stopped | 15.6 s | 7.7 s | 43 s | 37 s | 16 s |
| The sequencer is killed | 2.9 s | 4.4 s | 33 s | 32 s | 8 s |
| The sequencer is stopped | 10.0 s | 13.6 s | 35 s | 41 s | 7 s |

**So a lost owner costs more than it did, and the target of 8 s more is missed.** A small call that needs one of its segments waits until its whole share is built again.
`TestWhatALostSequencerCosts` and `TestWhatASiteThatIsCutOffCosts` have the targets as their limits, and 9 of their 12 cases fail. The slowest small call takes 14.5 s longer. With
a site cut off, a large call elsewhere takes up to just over twice as long, and 3.9 times if it is the sequencer's site. Three cases failed even when copies gave way to nothing.
Putting the lost share before other large jobs mended one case, and letting small epochs wait for it none, so neither was kept then. [Both tests now pass](recovering-from-a-loss.md).

Three things are weaker than they sound.

- The checkpoint is not always one root that is wholly on two disks. Each custodian has its share of that root or of a later one.
- While two custodians of a segment are down, the checkpoint moves on with that segment on one disk. A station also doesn't say by which roster it has its share, so the check leaves out roots from before a change of roster.
- A root couldn't be replayed across a request to recompute, and 1,900 were rebuilt from all their commits. Such a replay now starts from the empty root.

### The constants

The cost model now knows who has each version of a segment, and has a copier that gives way to jobs. It has not been compared with real runs of this design, and charges nothing for checking copies.
The columns are five bursts a minute apart (6 fleets of 26 stations, 2 of 250), 200 calls at once, and 100 calls that load an empty atlas (3 fleets of 26 each).

| | Bursts on 26: p99, s | On 250: p99, s | Backlog: calls a minute | Load: calls a minute |
|---|---|---|---|---|
| Copies on the path (`a6994b8`) | 54.7 | 111 | 18.0 | 33.1 |
| **In the background** | **37.4** | **86** | **20.1** | **40.3** |
| `slack` 1.0; 1.5, in place of 1.15 | 37.3; 37.7 | 83; 90 | 20.2; 20.2 | 40.3; 40.4 |
| `fetchedPerRow` 1; 8, in place of 2 | 37.3; 37.2 | not run; 93 | 20.2; 20.1 | 40.0; 40.7 |
| `maxLag` 20 s; 120 s, in place of 60 | 37.4; 37.4 | 86; not run | 20.2; 20.1 | 39.0; 40.3 |
| Copies give way for 0 s; 10 s, in place of 30 | 47.1; 43.0 | not run | 19.0; 19.3 | 36.8; 37.5 |
| For 60 s | 37.4 | 78 | 19.9 | 49.1 |
| The longest lag as it is; with 60 s | 38; 38 s | 57; 103 s | 94; 163 s | 88; 117 s |

- No other value of `slack`, `fetchedPerRow` or `maxLag` gains 10%. Some slack must stay finite: without any relief, a load from empty stayed on a few stations, at 6 calls a minute.
- Giving way for 60 s gains 9% on 250 stations, and nearly doubles the lag. Its gain in the load is only copies that are left until after the last call.
- One burst on 250 stations has a p99 of 63 s, against 87. Bursts a minute apart still run into each other. The sequencer takes 5 s to divide each large stage of indexes, while
  most cores are idle. Ten times as fast would gain 16% over three bursts (67 s against 79, on one fleet). That cost was fitted before `168df6f` made it cheaper.
- Jobs fetch 2 to 6 MB a call. The copies are about 400 MB, so the bytes in all are as before.

### Wrong guesses

- The first checkpoint check asked for one root on two disks, and for that across changes of roster. The design gives neither.
- The loss of the sequencer first seemed to be mended by the copied roots alone, as no moment in the test fell between a vote and its copies. A change elsewhere moved the moments.
- A long pull of rows showed no progress in the simulator, so huge backlogs stalled falsely. Once it did, one seed spent ten minutes pulling with idle cores, and seemed stuck. Such pulls now count as work.
- In the cost model, copies first starved the jobs, and epochs failed under a backlog. That was the model's doing: it put their packets first, and reported progress only after a whole segment.

## Replays that never got their turn

**Problem.** Seed 80286 at `72cd14d` had a call that never ended. Once that was mended, so had seed 95935, for another reason. In both, a run of wiped
disks had taken every copy of some segments, and a replay that would have made them again was asked for but never run. Both faults were the sequencer's. The simulator and its checks were not changed.

| Seed | Cause | Fix | Scenario |
|---|---|---|---|
| 80286 | One large replay runs at a time, and whichever was planned first went next. Two stations asked for replays from a checkpoint that had lost a segment. Each failed after about 24 s and was asked for again, 68 times in all. Four other stations waited for the replay of an older root, which was the way to that segment | Large replays run in the order in which they were asked for | `large-replays` |
| 95935 | Five stations asked for one root. Three named the empty root as the base, and two named a root of which they had their own shares, but which had lost other segments. The shared replay took that base as the better one, and all five heard of its failure. So the three never got as far as asking for the base itself | A failure answers only those that named the base. The others go to the back of the queue, and their bases are tried in turn | `failed-base` |

Calm begins at 120 s. The head of seed 80286 is now whole again at 281 s, and that of seed 95935 at 150 s.

| Other options | Why not |
|---|---|
| A large replay that only waits for old segments holds back no other | That also mends seed 80286, with the head whole at 217 s. But replays that fail in any other way could still take every turn. With both changes the time is the same 217 s, which did not seem worth a second rule |
| After a failure, the sequencer replays from the first commit unasked | Not tried. A group that is down for a minute would have the whole atlas sorted again, and a custodian asks for that only on better evidence |

**Real stations** run the same sequencer, and choose a base by their own share too, so they had both faults. They also have a way out that the simulator lacks:
a custodian whose replay fails rebuilds its segments alone from all commits. By the code, the faults would thus have cost them such rebuilds, and a wait of 15 minutes first
if any station was down. That was not shown with real processes. Package `custody` was not changed.

**What is left.** A large replay still waits for each failing one ahead of it, about 24 s apiece. A station may hear of a failure, and so begin a rebuild, only after
the other askers' bases have been tried. And if every base that is named has lost segments which nobody asks for, only the rebuild helps. No seed has shown that.

| Code | Seeds | Faults of stations and links | Violations |
|---|---|---|---|
| `72cd14d` | 81,000 to 83,499 | 139,109 | None |
| With the first fix | 81,000 to 95,999 | 828,975 | Seed 95935, which fails at `72cd14d` too |
| With both (`f89657f`) | 81,000 to 96,999 | 886,511 | None |

The last run also had 1,974,038 faults of single messages and actions. It checked 532,541 roots and 58,831 replays, and 1,134,483 calls were answered.
Each bug showed in one seed of many thousands, so the 2,500 seeds of the first row say little.
