# A second station confirms every root

[Two sides](two-sides.md) have replaced this.

**The problem.** [The sums](sums.md) show that no row was lost between the stages. But each step was done by one machine, which also took the sums of it. One that altered an entry
afterwards, applied an edit wrongly or got a hash wrong published a wrong root, and every `sync` exited 0.

**The rule.** No step on the way to a root counts until a second station has come to the same result. If two differ, a third is asked.

| Step | Who repeats it | From | They compare |
|---|---|---|---|
| Sorting a run | A custodian to which the run was relayed | The signed run | A sum of its edits, with that of the edits that the documents took. Also the run's description |
| A job of documents or indexes | Another custodian of each segment | Its own old segments, and the owner's rows | The job's sums, which include the new hashes |
| The top tree and the log | The next station in line | The base, the plan and the new segments | The root |

Small epochs, large ones, rebases, recomputations and the commits that are gathered after a split all take these steps. Replays don't: they must come to published hashes.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| The owner reads back what it has built | [Tried before](bugs/dropped-entries-make-a-wrong-root.md#what-is-left). It is the faulty machine's own word |
| One witness settles each epoch again by itself | The simplest, but a burst of 250 stations' work would wait for one |
| The assembler gives out every job twice | Each source of rows would serve twice as many streams, and every rule about lost shares, benching and found jobs would need its twin |
| A check in the background, by the custodians as they copy | The boat has the wrong root by then |
| **The owner has its job confirmed before it reports** | Chosen. The state machines don't change: to them a job only takes longer |

## Decisions
**The owner sends its own rows.** The second station then needs one stream, and knows nothing of lost sources. Rows that the owner has spoiled give both the same wrong segment, but also the
same true sums of it, and those fail the epoch. That took one more sum, as edits were only counted.

**The second station keeps what it builds.** Otherwise each epoch would wait while it copied the last one's segments. So a new segment is on two stations when its root is returned, and one copy fewer is sent.
It answers before it flushes, so this is no promise.

**A silent station costs a second.** The next is then asked as well. So is it if the first takes over twice as long as the asker did. One that two others have outvoted is asked last for half an hour.

**No answer is no root.** A station that reaches no other could already neither take commits over nor have a root voted on. It could make one, though, which the others took in later. Now it makes none.

**A full disk is an excuse.** If every station that answers has no room, the work counts unconfirmed, and the log says so. Any other failure is none, as the asker's fault may have caused it.

**So is [being too far behind](bugs/filling-station-stops-all-settling.md).**

**A faulty sequencer takes the others' root.** It can't be passed over as an owner can, so every epoch would otherwise fail.

**Of two stations that differ, neither is believed.** The work is tried again, which gets past a flipped bit. A lasting fault makes calls exit 3 until it is repaired, or a third station joins.

## Cost
One run of each, beside `173a2ce3`, on a machine that was 80 to 90% busy with other work. So trust the CPU seconds more than the times.

| `bench portcall --case quick` | Before | After |
|---|---|---|
| Stations' CPU until the root, s | 6.9 | 13.6 |
| In all, s | 15.5 | 19.2 |
| Between stations, MB | 218 | 207 |
| `sync` after its upload, s | 3.9 | 4.1 |
| A station's peak memory, MiB | 355 | 421 |

| Six stations 50 to 300 ms apart, three calls of 40,000 edits and four small ones; s | Large, before | After | Small, before | After |
|---|---|---|---|---|
| No fault | 12.1 | 11.8 | 3.2 | 4.1 |
| A station is killed | 14.6 | 13.1 | 7.7 | 3.3 |
| One is paused | 15.6 | 16.1 | 3.3 | 5.1 |
| The sequencer is paused | 15.2 | 18.7 | 8.8 | 9.8 |

An epoch takes three more round trips between stations: one for each stage, and one for the root. A burst that is bound by the stations' cores may take up to twice as long to settle. No large fleet was run.

## What is left
- An atlas of one station has nobody to ask. Nor has a station whose only fellows in reach are full, or are filling over a thin link.
- The same fault on two machines, such as a bug in this program, gives the same wrong root.
- Which commits an epoch takes, and their order, are the sequencer's word. So is a job's list of conflicts its owner's. Neither was made to go wrong here.
- A hostile station needn't ask: [it can put any root to the vote](bugs/what-a-hostile-station-can-send.md#since-second-opinions).
- The simulator and the model of capacity know nothing of these messages, so the model is now too hopeful.
