# A tenth of 250 stations loses power

**Problem.** In [the rehearsal](rehearsal.md), 25 stations lost power from 12 to 23 s into a burst of 100 calls, and were back at 61 s. Nothing was lost.
But large calls took 151 s (the median) to 206, against 72 and 90 without the fault, and small ones 56. That is one run, of `2c564f2e`.
**What the changes below save on 250 real machines is not known:** [a later run](#a-later-run-lost-a-whole-group) lost a whole group, and so can't be compared.

## The timeline
It comes from the stations' logs, and from CPU counters that only 32 machines kept before 118 s. There is no profile of this burst.

| Seconds | What happened |
|---|---|
| 5 to 35 | The sequencer's core is full, **from before the fault.** One small epoch's indexes take 6.5 s, and the next two never end |
| 13 to 19 | The dead stations' small shares are given away. Their machines still refuse connections, so each is found out at once |
| 19 | The sequencer benches itself for its disk, and the second in line takes over |
| 23 to 64 | One small epoch takes 13 small calls. Its documents take 18 s, and its indexes 22 |
| 35 to 42 | Most documents of all 99 large calls are built. One station is benched for its processor in the moment that it finishes 77 segments |
| 40 to 71 | About 50 stations build those again, one or two each. Their fetches of old segments take 4 to 30 s, and the benched station's core is full throughout |
| 71 | One of them is timed out, still waiting for the benched station, while others are being served. **The epoch fails,** and is cut in halves |
| 82 to 131 | The first half. At about 101 s the first sequencer has the lead again. Nearly all jobs of indexes wait 13 s for rows, until the same moment |
| 120 to 153 | The second half |
| 143 to 209 | Queries, while copies keep up to 150 machines full. The one that took 54 s was of a call that received 54 MB, three times the median |

So the loss itself cost little. The time went to what the fleet did about stations that were only busy.

## Wrong guesses
- **Small calls were not slow to hand over.** The report gave them uploads of 25 to 41 s. But the epoch that was cut at 23.5 s had the edits of all 13 that had begun by then and were not settled.
  The benchmark took an upload to end with 97% of the bytes that the boat sent, and a minute of pings is over 3% of a small call. It leaves such a trickle out since.
- **No replay was seen to run.** The two before the burst built their last jobs 124 and 73 s before it.
- **The 19 warnings that a station did not take its copy** all name dead stations. Those calls were secured on others.
- **A former sequencer can't take the lead back alone.** All stations keep streams to it, so it always counts as called by most. But cut off from its successor in the simulator, it drew nobody.

## What was changed
| Cause | Change | Evidence |
|---|---|---|
| A job's second failure to get an old segment was taken to show that nobody has it. That cost the work from 35 to 82 s, and 22 s for the second half | A large epoch doesn't fail while other jobs that lacked segments have got them in the last 10 s. Each job counts once, so the wait ends | The assembler's scenario `busy-holder`, which fails without it |
| A flush's time includes its goroutine's wait for a core | A process that uses 60% of its cores reports no late flush. One that its disk holds up is idle, and does | On one core, flushes took at most 5 ms when idle, and up to 202 ms beside ten busy goroutines. A delay of a second was not reproduced. The sequencer's machine showed no wait for its disk. `TestDiskDelay` |
| A survey waited 20 s for any silent station, even with all found, and again for each checkpoint | It ends once all is found, and one replay's plan asks a silent station once | Found by reading, and not seen in this run. `TestSurvey_withASilentStation` |
| Machines that really lose power refuse nothing. Only five of 25 could be benched, and the rest took 20 s to be down | A silent crowd is benched without seats | The simulator, below. This run was spared it |

`TestATenthOfALargeFleet_costs` takes every tenth of 250 stations down for 46 s. This is the most that the slowest call took longer, over five moments, in simulated seconds:

| The stations | Large | Small |
|---|---|---|
| Are killed | 3.9 | 2.2 |
| Fall silent | 22.7 | 20.9 |
| Fall silent, and are benched as a crowd | 6.7 | 4.5 |

A crowd is more stations than there are seats, and at most an eighth of a fleet of 100 or more. Each must be silent for 4 s, and for four times as long as sound stations lately were.
A crowd that comes back raises that measure, so a mistake is not soon repeated. `TestSlowStation_falseSuspicionsDoNotSpread` passes with its limits as they were.

The first try in the simulator took 25 neighbours, which there are whole groups. Calls then waited for their return, which is [a known issue](bugs/a-tenth-down-stops-work.md).

## Whether to do a busy station's share again
The benched station had finished, and had its rows. Yet the epoch failed for want of a second copy of them.

| Option | Verdict |
|---|---|
| Among hundreds, leave a finished share with a slow processor | Built ([patch](trials/leave-finished-shares.patch), on `a2f200e9`), and not taken. With one of 120 simulated stations slow for 4.5 s, it saved the second build at 5 of 12 moments, and no time at any. The simulator charges nothing for sending rows. By estimate, a station that stays ten times slower would need 20 s for them |
| Leave a share whose old segments only that station has | Not built. That they were only there is a guess |
| **Let the two race** | Chosen. Stand-ins that lack old segments don't fail a large epoch while the first owner has the result, until the share has been lost six times. A job is built once either has sent it all the rows. It had waited for the stand-ins' even with the first owner's in hand |

The scenarios named `racing`, of the assembler and of the owner, show both rules. The same twelve simulated bursts take as long as before, so **no gain in time is shown.**
The stand-ins' fetches and pulls still load the fleet (`TestKnownBugABusyStationAmongHundredsIsReplaced`).

## Not explained
- **What filled the sequencer's core from 5 s on.** The witnesses then wasted a third of their time on answering `keeps`, and a station had restarted 7 s before the burst. Neither is shown to be the cause.
- **Why 50 fetches waited for one benched station,** which is asked last. Perhaps no other had the old segment. Doing its share again was far slower than leaving it there.
  A slow processor must since last 2 s longer among hundreds, but nothing weighs what doing its share again will cost.
- **Why the lead went back in mid-epoch.** In the simulator a stall of 4.5 s does just that, and the second sequencer was then about to list 40,000 tasks. Its machine kept no counters, and a change of sequencer was not logged. It is since.
  Followers can't tell a sequencer that is too busy to speak from one that has stopped. A sign of life that doesn't wait for the disk might help, but would hide a disk that hangs, so it was not built on a guess.
- **Whose rows the indexes waited 13 s for,** and why the first small epoch of the second sequencer took 40 s.

## A later run lost a whole group
At `7666d2a8`, with four copies, the 25 machines that were numbered last lost power 10 s into the burst, and their stations were started again at 58 s.
Four of them were a whole group, so calls waited for their return. All 120 ended well, but large ones took 124 s (the median) to 133, against 48 and 57, and small ones 55 to 69.
That is one run. The account comes from the sequencer's log and the benchmark's counters.

### It was bad luck
We suspected that stations which join together form groups, as neighbours do in the simulator. They don't. A group follows from the stations' random ids and their sites,
and is the same in any order of joining (`TestGroups_doNotFollowTheOrderOfJoining`). Nor need those 25 have joined last: after the first five, the benchmark has all join at once.

This is the chance that 25 of 250 stations in four equal sites include a group. `BenchmarkTenthDown` formed 20,000 fleets for each column.

| The 25 | They joined in a random order | The sites took turns to join |
|---|---|---|
| Are drawn at random | 0.96% | 0.97% |
| Joined last (good to 0.15 only) | 0.98% | 1.30% |
| Joined in a row | 0.95% | 1.18% |

**Only the spread over the sites matters.** Each of the 120 groups has one station from each site, so an even spread is the worst.
This run's was 6 and 7 of 63, and twice 6 of 62, which gives 120 × 6/63 × 7/63 × 6/62 × 6/62, or **1.2%.** So our "under 1%" was true only of a random draw.

### Where the time went
The log doesn't name an epoch's lane. That is inferred from its calls and its edits.

| Seconds | What happened |
|---|---|
| 10 to 54 | No epoch settles, not even for the checker's boats, which edit a few records |
| 22 and 32 | Large epochs of 103 and 71 calls fail. That fits the rule: the calls that are cleared go again together, and the rest are held |
| 40 | A small epoch of 10 calls fails, for want of a chunk |
| 40 to 58 | 19 more epochs fail. The last have 105, 53, 27, 13, 7, 4 and 2 calls |
| 58 | The stations are started. The small calls that have waited get their roots at 75 and 76 s |
| 59 to 110 | 85 large calls are built. Their documents take 28 s and their indexes 22, against 6 and 15 without a fault |
| 110 to 118 | The small calls that have settled meanwhile are made again on that root |
| 102 to 122 | The other 15 large calls are built, in an epoch of their own |

- **It was the small lane that halved.** Only large calls are held. One half of the epoch of 27 settled, with 14 runs and just 68 edits.
  A small call here changes about 700 segments, and so nearly always needs every group. Only 14 were waiting, beside the checker's 24 boats.
  But a boat that is told to wait for 8 s calls at another station, and the sequencer counts that as another call. Stations saw 558 attempts, against 139 in a burst without the fault or those boats.
  In the simulator, 40 small calls fail 29 epochs in 90 s (`TestKnownBugSmallCallsThatNeedALostGroupAreHalved`).
- **Holding cost about a second.** The minute after the return was work. For the first 35 s of it the restarted machines were about 90% busy, and the others 12 to 40% (medians).
  So the epoch most likely waited for those 25.
- **Searches most likely made the boats' downloads.** A small call that waited received 3.9 to 4.3 MB before its query, in place of 0.1, and a large one 4.9 in place of 0.7.
  A station that lacks a segment asks all others, and each passes the question on to the boats that attend it, as one may have the last copy. None remembers a boat's answer.
  Stations served 477,000 such requests, or 2,100 each, against none without the fault. At 2 kB each, that is the excess, though their size was not measured.
  `TestKnownBugEverySearchForALostSegmentReachesEveryBoat` shows the mechanism. We first suspected the padding of each new attempt, but that grows with the upload, and the excess did not.

### Still not explained
- **Why the small lane stood still from 10 to 40 s.** Among hundreds, a small epoch waits 25 s for an old segment while a published epoch is making lost ones again.
  This one failed 25 s after the last shares were given away, and the copies of the burst before were unfinished. That fits, but the simulator did not reproduce it:
  with a group of 15 or 100 stations killed within a second of a root, a small call that needed nothing of it took at most 1.3 s.
- **What filled the restarted stations' cores:** starting, catching up, or their shares. There is no profile of them.
- **Why one share of documents failed with `sheet: already closed`,** at 65 s, on a station that had kept its power. It was done again.
