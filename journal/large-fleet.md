# Keeping 250 busy stations from taking each other for lost

**Problem.** [Copies in the background](background-copies.md) made a burst on 26 stations a third shorter. On 250 they first made things far worse.
A segment is now on one disk for a while, so a station that seems to be down is no longer just passed over. Its work is done again, and that
work makes more stations seem to be down. The simulator did not show this, as its stations are slow only when a fault says so.

## The rehearsal that failed
250 stations of one core and 370 boats, in four sites 50 to 300 ms apart, with 0.5% loss. It was one fleet, restarted with newer builds. Its journal was not saved, so these figures
are from the stations' logs and the running report, and **the answers were never judged.**

| Step | Build | What happened |
|---|---|---|
| Load 20 million records | 8f7ac9e or later | 115 s, and 26 s more for the copies. A lone survey call then took 18.2 s |
| Load the other 180 million, half with random ids | several | It passed its limit of 15 minutes, and ended after two restarts. A profiler was started on the sequencer's machine meanwhile, which makes this no fair figure |
| Three bursts of 100 calls | dc44638 | The first 91 calls were settled after 60 to 75 s. **Only 89 of 299 had ended after 330 s,** and small calls took up to 81 s |
| A restart of all stations under that backlog | 967e0e6 | **No large call settled in the 7 minutes until the fleet was given up.** One epoch kept failing with "no peer in reach has chunk" |

## What went wrong, and what was changed

| Seen | Cause | Change |
|---|---|---|
| The sequencer's core was taken for minutes after one station stalled | Each sorted call that was made again sent every job a new order: 45,000 orders | One order, once all of a job's rows are somewhere (655c2b9) |
| One stall led to more | A sort reported no progress until it ended. A job that only waited for its core counted as stalled, and its station then lost its shares of all epochs | Sorts report progress, a job on a station that moves gets 30 s, and a stand-in that stalls loses only that share (c77afa8) |
| Published shares were built again although their station was back | Nothing undid the verdict | It is undone when the station attaches with its jobs (9c1f547) |
| Busy stations were silent for over 4.5 s, and the sequencer was replaced | Hundreds of streams share one core with the network's tunnel | From 100 stations on, most waits for another station are 15 s longer: first the failure detectors (967e0e6), and then fetches, copies and votes |
| The sequencer and the witnesses were the silent ones, serving walks and searches | See below | Witnesses build nothing (76fc7ff), and top trees go only down the broadcast tree |
| The fleet was stuck after the restart | See below | A station asks who holds its segments |

### A late root sent everyone to the sequencer
These three causes were read from the code afterwards. They fit the profiles, but were not shown one by one on that fleet.

1. An answer told its station to wait for the broadcast only if the vote had begun under 3 s before. A large root's vote sends megabytes to four witnesses, and takes longer.
   Each station with a call then fetched the whole top tree from the sequencer: by arithmetic, about 100 times 3 MB.
2. A fetch that got nothing for 1.5 s asked the witnesses too, in their order, and left the slow requests open. So the busier they were, the more they were asked.
3. A witness whose vote timed out fetched the root, but never announced it. Its 60 followers all turned to the sequencer.

Now the 3 s count from the end of the vote, a witness announces every new head, and a station asks the one that it follows before the sequencer.
Raising the timeouts alone would have hidden this until the top tree grew.

### Nobody knew where the uncopied segments were
The builders' names are hints in memory. A segment that has split off is built by a station that is none of its custodians, so after a restart only a search could find it.
A search asks every station, each of which asks its boats, and ends at the first few that answer. With 250 stations doing that at once, none ended in time.
Then the audit that follows every start kept the repair pass from trying again, for minutes.

| Option | Verdict |
|---|---|
| Keep the hints on disk | It doesn't help a station that was down when they were sent, or one that lags until they have expired |
| Have the sequencer say where segments are, as its survey for a replay finds out | That survey names all the new segments to all stations: by arithmetic, up to 135 MB from one core for each request |
| **A station asks all others about its own missing segments, in one message each** | Chosen. It is the same survey, and whoever is found is noted as a builder. About 1.6 MB for each station, by arithmetic |

A copier now does the same before it asks for a replay, as a slow builder used to cost the sequencer a survey. And the heads are repaired throughout an audit.
`TestSegmentsThatWereNotCopiedBeforeARestartAreFoundWithoutASearch` never ends without the first change.

## One machine can't show it
We tried to make the collapse on one machine: 120 stations, each held to a tenth of a core, with 47,000 segments and two bursts of 40 calls.

    scale local --machines 150 --stations 120 --records 3000000 --segment-bits 8 --calls 80 --burst 40 --edits 10000 ...

The slowest call took 40.0 s at 1fbf72d and 41.6 s with the changes, one run each, and neither did any work twice. So slow cores alone don't cause it; it takes the network.
The run did show that **each station had answered 845 searches in a healthy fleet.** Every `keep` looked up the credits of large runs under the wrong key, and so
searched all stations and boats for each. Two changes that were right apart had crossed: [placing large runs by themselves](placing-runs.md), and [credits](entry-and-credit.md).

## The rehearsal that passed
With all of that, a new fleet at `edc8032` loaded its 200 million records in 711 s, took 400 large calls, and lost and regained 25 stations, without any help.
[Another page](earlier-figures.md#the-run-that-took-83-s) has the figures. In the first eight minutes of the load the sequencer served no walk and no search. It was never replaced.

| One burst of 100 calls, median / worst | s |
|---|---|
| Copies on the path, a tenth of the ids random | 79 / 89 |
| Copies in the background, half of the ids random | 60 / 83 |

These are different fleets and different data, so the comparison is loose. The median gains, but the slowest call hardly does: a quarter of the calls miss the burst's main epoch, and wait for another.

**What this run does not show.** It had 256 machines where the failed one had over 320, and the test network is said to behave worse beyond 256. So we can't say which of the changes was needed.
Nor were all the stations restarted under a backlog again. That fix is tested only on twelve stations, and by the 25 that came back here.

**Still seen.**
- Once in the load, a station stalled and lost its shares of a published epoch. That had 43 calls sorted again, as their rows had been let go, and the next epoch's documents took 159 s in place of about 55. It did not spread.
- With a whole group down, 420 epochs failed in about 90 s, as the calls were halved again and again. Nearly every large call has rows for every group, so they all waited for it.

## The price
In a fleet of 100 or more, a station that really hangs or is cut off holds up the calls that need it for 20 s or more. The target is 8. One that is killed is noticed at once, as its connections are reset.
[Benching](benching.md) has since taken most of that price away.
