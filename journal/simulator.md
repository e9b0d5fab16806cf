# Simulating the shore

**Problem.** The shore's state machines were new, and most of their code runs only when something fails at a bad moment.
The promise checker runs real processes in real time, so a seed takes minutes and does not replay.

**Choice.** [The simulator](../test/sim/README.md) runs the same machines in one goroutine, with a small model in place of
the trees. A seed takes about 90 ms of one core. In the model a document is the sum of its edits' hashes, and its index key moves with every edit.
A last-writer-wins model was passed over on paper, as it hides an edit that is lost or applied twice whenever another wins.
Real trees were not tried.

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
And a station that can't reach the sequencer, while others can, doesn't look for another way to it.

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

Random faults **did not catch a witness that votes before it has caught up** in 500 seeds. One fault now aims at that: a witness forgets, and changes
sides in a split. Pulls that resume from the wrong key are still a weak spot. Skipping the rest of one key took 230 seeds to show, and
resuming several sources from the highest of their keys did not show in 500.

## Wrong guesses

- Calls that seemed stuck were mostly backlog: boats had piled up hours of work for one core. The time allowed for calm was ten minutes, and now grows with the
  commits, as long as the cores are busy. A row that its plan leaves out no longer costs as much as one that is applied.
- Seed 600 also had a call that waited for a commit that no boat was bringing. That was the workload's fault: it gave commits to boats in mid-call.
- Losing the sequencer first seemed to cost nothing, because the small calls in that test were so small that all of them together fitted the small lane.
