# One budget for work that is done again

**Problem.** Every long load on 250 real stations stalled for minutes, and [each trace](full-size-stall.md) showed the shore answering lateness with more work.
Each stall had added a guard of its own, and nothing bounded the sum. Among 100, a station that was briefly silent had four shares of two epochs given to 60 jobs.
Those were done within 11 s, and it went on building the same shares for 20 s more, while the next stage needed its core.

## The rules
| Rule | In place of | Test |
|---|---|---|
| **Each lead has a budget.** A finished share earns a tenth of its weight, and all that is given out again is paid for. In debt, one station in 10 s may lose work for lateness, and a lost share gets one helper | A count of open stand-ins for each epoch, which late fetches, second stand-ins and benchings bypassed | The scenario `budget` |
| **The loser of a race is cancelled.** A first owner that finishes first counts as never lost | Both ran to the end, and the next stage was ordered again | `budget`, `lost-owner` |
| **A sealed share is made again only if both builders of one of its segments are out of reach** | One reconnection anywhere on the other side had every later loss redone, urgently | `twins` |
| **Slowness never fails an epoch.** Losses to the bench or to a race don't count towards the six, nor slow partners towards the three, and a large epoch's late segment is not a missing one | | `budget`, `slow-partners`, `busy-holder` |
| **A large share that is still open well after nine tenths of its stage** goes to the idle others: a quarter as long again, and 5 s | Four times the longest share and 10 s, which no real straggler reached | `budget` |

[An earlier form](trials/own-twin.patch) of the third rule made a lost site cost 19.9 s in place of 9.2, as it took every twin for a custodian. The partner already lists the segments that it has built elsewhere, so the rule now knows them.
It still doesn't know which of two custodians has built one, and needs both in reach. A twin that has restarted counts as lost: without that, two wiped builders cost a replay of 132 segments in place of 57.

A share whose owner is down still counts towards the six losses. It may be what crashed it, and would otherwise go round the fleet.

## Sound stations on the bench
| Seen on real machines | Cause | Change |
|---|---|---|
| "Its disk is far slower" | A process that uses 60% of its core doesn't time its disk. But there it got only half of a full core, as the tunnel and the host took the rest | Its bytes count too, at 55 ns |
| "It has been silent" | The station with the most work missed its pulses | A station may be silent for four times as long as its own pulses were lately late, up to 7 s. One that dies was not late before |

A large fleet's successor also gave up the lead for its processor, in 1 of 16 congested simulations before these rules and 3 after. For its first five minutes it now does so only for a thin link, so a lead is replaced once.
A successor that really turns slow in that time keeps the lead until then, where it was 30 s.

The two causes are inferred, as no run recorded flushes or gaps. A station that stops with no warning for over the fleet's limit is still benched. That now costs little: its rows stay in use, and its stand-ins are cancelled when it returns.

## What it gains
**The simulator shows no gain in time, and it doesn't show the stall.** `TestOverload_rootsKeepComing` has a byte cost 55 ns at each end, the oldest epoch go first, and stations stall with their load.
It offers about twice the capacity for eight minutes. The earlier rules come through that too, probably as its copies are cheap and nothing in it runs out of memory. One seed each:

| 250 stations | Longest gap between roots; median, s | Segments built again, of about 15,000 |
|---|---|---|
| Before | 107; 95 | 13 |
| After | 126; 92 | 16 |
| A tenth loses power: before | 206; 79 | 169 |
| After | 201; 78 | 190 |

The loss misses the target of twice the median, among 100 too, at 180 s against 84 in two of three seeds. It strikes the first epoch of full size, which takes two minutes without it.
The congested fleet takes 20 s to give up on the silent ones. Their documents are then made again beside the indexes that wait for them, which takes 40 s.

By the logs of a real load, the last rule would have fired in 3 of 26 stages and in no burst. Those shares ended 6 to 8 s after that moment, and stand-ins have taken 8.
So it is for worse tails: under a cut site, single jobs ended 25 s after nine tenths. With 2 s in place of 5, a sound station lost its share to a spell of 4.5 s (`TestSlowStation_aBusySpellAmongHundredsCostsNoShare`).

## On real machines
A steady load on 100 stations benched nobody. The load of 200 million records on 250 benched six sound ones, with the rules above. **None of those benchings decided when a root came,** but they made up to 89 jobs in one stage.

| Seen | Change |
|---|---|
| Five were silent, each within 5 s of its order for indexes, when all pulls begin at once. Each heard of its benching within 0.7 s | During a large epoch, a large fleet waits twice as long for a silent station, as it did for its leads |
| One was back after 1.1 s, and its stand-ins raced it for 31 s | An owner that returns within 5 s has its share again, and the stand-ins are cancelled |
| One was benched for its disk, and ended its shares before the last of the others | None. With twice the patience, a disk that is really slow cost 5.2 s among 250 simulated stations, where it costs 2.5 and may cost 5 |

One seed of `TestSlowStation_falseSuspicionsDoNotSpread` among 250 then benched nobody, which that test took for a sign that it showed nothing. It now has a second seed there, and one of the two must bench a station. Its limits are the same.

**The rule for trailing shares did harm under overlapping epochs.** It fired ten times in those two loads. The stand-ins won clearly twice, by 14 s and by an unknown time, and five times the owner was as quick.
Three times they took 12 to 34 s, all of it in fetching old segments. One such owner had had its rows for over 10 s, and used 18 s of its core in the next 40 without ending its shares.
Presumably it was serving them the segments that it had last built. So a share is now left alone if it starts from any of those.

**A tenth of 100 lost power,** and large calls took 26 s longer, and small ones up to 37 s. By the roster, two groups had one custodian left and six had two, one of them the sequencer, which so built a whole share.
One of the lone custodians sent 393 MB, more than any other station, and stand-ins waited up to 21 s for single segments. The build before these rules did the same with those ten stations.

**Tried, and taken back:** a small epoch's stand-in built in part even beside a lone custodian ([patch](trials/in-part-beside-a-lone-custodian.patch)). That left the segment whole on one disk, as
`TestNewSegmentsGetASecondCopyWhileTwoOfTheirCustodiansAreDown` showed, so it then fetched the rest in the background.

| The same ten stations; one run each | The slowest large call, s | Small calls: median; slowest | Epochs that failed |
|---|---|---|---|
| Before these rules | 83 | 19; 40 | 0 |
| With them | 81 | 22; 37 | 0 |
| Building in part too, and some later changes | 118 | 7; 24 | 2 |

That custodian sent 876 MB, and large jobs waited 50 s for it. Presumably the small epochs, no longer held up, had ever more stand-ins fetch whole segments, with nothing to bound them.
Next, leave the second copy to one stand-in and the copies' queue, or have the lone custodian make a lost sealed share again itself.

A cut site added 15 s elsewhere, where it had added 69, and its own calls ended 50 s after the heal, against 118. That run had many other changes too.

## Tried, and not taken
Forty calls on 100 simulated stations, with the fault at 14 or 40 s. Each figure is the slowest call's mean over eight runs, in seconds, and single runs differ by 25.

| | A tenth is killed | A third is cut off |
|---|---|---|
| As built | 74 | 108 |
| Stand-ins are chosen by the shares that they still have ([patch](trials/stand-ins-by-load.patch)) | 74 | 108 |
| Eight helpers, even in debt | 75 | 115 |
| Both | 75 | 112 |

- **Taking a silent station's finished work only when its pullers say that they wait.** A job builds as all its streams advance, so it names its first source whichever holds it up.
- **Telling a busy station from a dead one by TCP's acknowledgements.** A paused one acknowledges too, and would cost 7 s.

## What was deleted
The doubt about twins and its list of benched ones, precautionary stand-ins, the wait before published epochs hear of a benching, the counts `few` and `redoing`, `needless`, and the stage's count of failures.
The guards that came from real stalls stay, as nothing here can show them needless: one of a group on the bench, the seats, the jam, the leads' patience and the late runs.

| In `assembler`, `sequencer`, `partner`, `intake`, `heartbeat` and the station's bench | Before | After |
|---|---|---|
| Named durations | 98 | 99 |
| Lines that test the fleet's size | 32 | 30 |
| Uses of `Slack` | 17 | 17 |

So the rules bound the redone work, but they did not shrink the code.

## Found by reading
- A partner gave up on a segment that the sequencer was replaying, and was blamed. It is now told (`TestAJobWaitsForASegmentThatTheSequencerIsMakingAgain`).
- A partner forgot its builders whenever its stream to the sequencer was new (`TestAppoint_againKeepsTheBuildersOfFinishedEpochs`). Such a stream still ends its flights, and has its side join again.
- Two suspected stations on a side of four had all unsealed epochs begun again (`TestIsCrippled`).
- A small fleet's sequencer was spared from building while a station of its side was silent, but not yet down, so two stations built that side's documents. Two of the 3,456 losses in `TestLostBuilder_failsNoEpoch` then missed their limit.
  A benched station now counts like one that is down. Over 432 losses, the slowest call went from 91 s to 87.
