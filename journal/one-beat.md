# One beat, and the crowd measured again

## The problem
[Three targets among 250 stations](idle-among-250.md) were missed: an idle sequencer's CPU, a lone call's cost, and small calls a second.
**They still are.** This entry has what was cut, what bounds the rest, and every target for a crowd, measured again.

All runs are of real processes with one thread each, on loopback, with 50,000 records, 8 segment bits and folders in memory. The machine's other cores were full,
and **the same work took up to twice the CPU from one minute to the next.** So only builds that ran side by side are compared. Counts and bytes can be trusted.

## What the profiles showed
They are of `fb59e383`: 250 stations on six cores, with 60 to 120 ordinary stations' profiles taken together.

- Idle, those stations took 2.2 of the six cores. In a storm of small calls, that is up to a third of all the CPU.
- An idle station's threads slept 272 times a second. A dozen routine loops and each connection's watch had a timer with its own phase. Go wakes twice for a timer,
  as it rounds the first wait down to a millisecond, and its monitor thread wakes too. No function of ours stood out.
- While it has a root to copy, custody asks ten times a second whether calls are being served. That copied the counts of every method, twice.

## Each change
| Change | Its own gain |
|---|---|
| Routine timers, and the watches between stations, end on one beat of 100 ms. Each node has its own phase | An idle station of 250 sleeps 183 times a second, from 283, and the sequencer 2,300, from 2,900 |
| A method's variants share one count, which is looked up | 7% of an ordinary station's profile during lone calls, and 4.5% in a storm |
| A pulse looks only at the sockets that have moved, and not at all 530 | 4% of its idle profile |
| A watch asks the kernel for unread bytes from its second silent tick. One lies between any two pulses | Up to 4% of the idle sequencer's |
| Custody looks at each station's health only if some station is lost | Under 1% during lone calls |

The percentages are what the removed code took. A wait is only ever shortened to the beat, so no failure is noticed later, and a watch may give up a tick or so sooner. The look for missing homes went from 250 to 300 ms.
Together, with 100 stations of each build on the same four cores at once, as the median of three or four turns:

| | `d3ab02e9` | `fb59e383` | `312688d4` |
|---|---|---|---|
| Idle sequencer, ms of CPU a second | 56 | 61 | 49 |
| Another idle station | 8.6, and 6.1 in the last turn | 5.8 | 4.5 |
| 64 calls at once: CPU ms each | 183–299 | 168–247, and a stall | 120–268 |
| Calls a second, beside the two idle fleets | 7.5–12.3 | 8.3–11.8, and a stall | 6.1–17.6 |

So idling costs a fifth less, and any gain in calls a second is within the noise.
With 110 stations that were killed, paused and emptied in turn, none of 1,742 calls failed, the worst took 7.5 s, and no edit was lost. That build also had the first option below.

## Tried, or thought of, and left
| Option | Why not |
|---|---|
| No poll for compactions in Pebble ([the patch](trials/no-compaction-poll.patch)) | A lone idle station slept 87 times a second, from 137, and took 1 to 16% less CPU. But Pebble offers that scheduler only for its tests. The poll is the one fast timer that is off the beat |
| The gauge's timer on the beat | It measures how late it wakes, so the station's own routine work would make it seem slow |
| One phase for all stations, so that the sequencer reads their pulses together | Stations on one machine would wake at once, and rate each other slow |
| Keeping one root's top nodes for the next one's comparison | It saves up to 5%, and only if several roots come within a second |

**Wrong guess:** that the sequencer would gain most, as it had 1,000 ticks of watches a second. Its 580 messages a second wake it anyway.

## The herd's three fixes
[The full size](full-size.md#hot-spots) found their causes.

| Change | Its own gain |
|---|---|
| Reading the metrics calls no roll | No `roll` while each of 250 stations was read. The full size had 63,081 |
| `locate` and `runs` are served on a boat's proof of joining | A query at a new station asks no witness, by `TestReadingAtAnotherStationAsksNoWitness`. It was not seen by itself with processes |
| Each boat draws its own order of stations to move to | No station is named over 1.5 times the mean, by `TestAlternatives_AreEvenInWhateverOrderTheSitesJoined`. It was not seen by itself with processes |

| Herd on four cores; no query failed | The busiest station's bytes, over the mean |
|---|---|
| 500 boats at 64 stations, with one query | 1.7 |
| `bench portcall --herd 48` at 24 stations: one query; each its own | 2.4; 3.9 |
| 100 boats at 128 stations; the same on `d3ab02e9` | 6.0; 3.7 |
| 100 boats at 250 stations, during the witnesses' routine inventories | 37 |

Only the first has many boats to a station, as the target of 3 assumes. In the others the few holders of an answer, or the witnesses, send most whatever the boats do.
**None shows that 3,750 boats are now spread evenly.**

## The targets, again
[The manual](../docs/speed.md#a-crowd) has the figures. They are of `312688d4` on four cores, but for those that name six, which are of builds just before it.

- **A lone call** took 0.9 s among 250 on six cores before these changes, and 1.4 s after them on four that were crowded. Among 128 it took 0.48 s.
  [The way to 0.4](idle-among-250.md#the-lone-call) is still that a station with no part in a root doesn't take it in at once.
- **Calls a second** among 250 were 16 on six cores before, and 5.6 on four after, where idling takes half of the cores. `d3ab02e9` was not run at that size on so few.
- **A `keep`** is two requests of the boat's, and its station then [asks a custodian of each writer](credits-in-a-crowd.md#what-is-left): 28 in all, where its query made 13.
  With 400 at once on full cores it was 89 against 4, which fits every search going on to ask all stations.
- **Tags.** Two storms before 2,000 tags gave 19 and 44 calls a second, and two after gave 28 and 19, which shows only the noise. Against the boats' own CPU, which tags
  hardly change, the shore's rose from 2.4 and 2.6 times to 2.8 and 2.8. A tagged boat's call makes six more requests.
- **`history`** took 0.41 and 0.47 s after a start, at 128,000 and 512,000 records, and a later one 0.29 and 0.37. But at the larger size the very first was no slower, so the index
  may not have been needed. `TestIDIndex_afterAStart` is still the evidence.
- **A harbour** of twenty, on six cores: 1.01 times one boat's bytes, and 1.15 with a root each. Overlapping queries took 2.0 and 2.2. The rows with
  [a slow or vanished neighbour](harbour.md#figures) were not run again.

### Seen on starved cores, and not explained
- In one storm of `fb59e383` above, with no fault, 33 calls were handed over and had not settled after 30 s. Its next storm was normal. The logs were not kept.
  It did not recur in four such storms of `312688d4`, nor in eight longer ones among 128.
- 250 stations took 463 s to form on four cores, with changes of sequencer and 46 joins repeated. On six, `fb59e383` took 100 s. The builds were not compared on the same cores.

## Tests
`TestOnBeat`, `TestTicksOnTheBeatKeepTheirPace`, `TestDelivery_looksOnlyAtWhatMoves`, `TestServedWithin`, `TestServing_allocatesNothing` and `TestNoneLost`. No test was changed.

**No test is expected to fail for this,** as the missed targets show only on hundreds of real machines.
