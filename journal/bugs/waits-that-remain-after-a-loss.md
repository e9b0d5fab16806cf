# The waits that remain after a loss

**Found by** the rehearsals on 250 stations, and the simulator (K70, K71, K76, K80, K81, K83, K114, K120). None loses a commit or gives a wrong answer.

## A busy station is replaced (K80)
A sound station of one core can seem slow or silent for 4.5 s in a burst. Until it speaks, it can't be told from one that has stopped. So each limit trades one cost for the other.

| Tried, among 250 simulated stations | The real fault then costs a large call | Verdict |
|---|---|---|
| A slow processor must last 5.1 s, in place of 3.1 | 4.4 s, where 5 are allowed | Taken (`TestSlowStation_aBusySpellAmongHundredsCostsNoShare`) |
| A sequencer may be silent for 6 s, in place of 4 | 8.2 s if it is paused, but 11.4 with its site, where 10 are allowed | Not taken (`TestKnownBugABusyStationAmongHundredsIsReplaced`) |

## Small calls wait (K120)
- **After a split heals,** no root is fresh until it holds the other side's commits, however large. A small call that didn't wait would not be fresh.
- **Stations that hang** are benched together, up to an eighth of a large fleet. More can't be told from an overload, which benching would make worse, and are waited for until their links fail
  (`TestKnownBugSmallCallsWaitForMoreThanAnEighthThatHang`). No higher limit was tried.
- **An epoch may be built again** after a sequencer comes back, or stalls during a fetch. That is a matter of speed, and was left.

## A tenth can hold all four copies (K76)
[No placement can rule it out](a-tenth-down-stops-work.md) from 40 stations on. Nor can one make it far rarer. A random tenth takes a given group with a chance of about 1 in 10,000,
and every station must be in some group. So 250 stations need 63 groups at least, where they have 120: the best placement would halve the chance, and move nearly all data. A fifth copy would divide it by ten.

## 104 real stations (K70, K71, K81, K83)
They ran on one busy machine, on loopback, with one thread each and 780,000 records at the end. Four boats made calls of 12,000 edits, and eight of 20.
One station was killed, and 5 s later the sequencer was paused for 50 s. That is one run, with the other fixes of the shore.

| The median and the slowest call, s | Before | Under way at the pause | During it | After |
|---|---|---|---|---|
| Of 12,000 edits | 0.8; 2.0 | 3.0; 4.0 | 3.0; 4.7 | 1.5; 4.7 |
| Of 20 | 0.4; 1.8 | 5.3; 5.4 | 1.7; 5.6 | 0.7; 4.7 |

- **K70 did not repeat.** All 436 calls succeeded, and the count of records was right.
- **K71 is what should happen.** `verify --all-copies` exited 3 while the killed station was down, and named it. A machine had been lost in that rehearsal too. It passed in 6 s once the station was back.
- **K83 did not repeat.** The highest peak was the first sequencer's 575 MiB, before `verify` and after.
- **K81 is a matter of speed,** and this load was far below it.

## Memory follows the segments (K114)
No new fix was tried. [The heap](../many-segments.md#under-large-calls) has eight parts that each follow the number of segments, and the largest is under a quarter. Paging the copier's, which was tried, did not end it.
