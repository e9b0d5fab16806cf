# Benching a station that is silent or slow

**Problem.** A slow station cost far more than a dead one. Every large call shares an epoch, a job was given away only if it stopped moving, and a slow one moves.
These are the slowest of six large and eight small calls on six stations (`bench portcall --case faults-6`), in seconds. The victim is taking a large call.
Each figure is one run, on a machine that others kept 79 to 97% busy, so compare each only with the calm wave of its own run, in brackets.

| Fault | Before: large; small | After | `status` names it after |
|---|---|---|---|
| Paused | 25.1; 5.9 (15.2; 2.8) | 21.6; 4.5 (20.8; 3.5) | 2 |
| A tenth of its processor | 72.7; 3.5 | 22.5; 4.6 (20.8; 3.5) | 2 |
| A disk of 2 MB/s | 33.0; 16.5 | 26.1; 6.9 (20.8; 3.5) | 3 |
| A link of 1 Mbit/s | 53.0; 27.8 | 18.6; 5.1 (17.6; 3.4) | 3 |
| The sequencer's processor | 77.7; 5.8 | 24.3; 6.7 (17.7; 3.2) | 3 |
| The sequencer's link | [No end](bugs/a-sequencer-on-a-thin-link.md) | 30.9; 13.2 (17.7; 3.2) | 4 |

The targets are 5 s more for a large call and 3 s for a small one, or 10 s if the sequencer or a site is struck. The disk and the sequencer's link miss them.
A later run, on a machine 31% busy, added these to a calm wave of 14.9; 2.4: the disk 3.2; 1.2, a site 8.6; 4.4, **a paused sequencer 15.0; 9.1, and its link 17.4; 12.6.**
On 26 stations, with a calm wave of 16.7; 2.3, a pause added 3.5; 1.4, a thin link 0.7; 0.5, and a slow processor 2.1; 0.6.
[Later work](faults-on-real-machines.md) cut the cost of the sequencer.

At `a2f200e9`, six calls of 80,000 edits on six stations took 2.8 to 4.7 s in nine bursts with an idle station's link at 1 Mbit/s, and 3.3 to 4.0 in three with it killed.

## Who is slow
| Option | Verdict |
|---|---|
| Compare the rates of jobs, as [the model](trials/tail/README.md) assumed | Not built. All jobs wait for a slow source's rows, so all look slow |
| Let boats judge their stations | Not built. A boat can't tell its own link from the station's |
| **Each station measures itself, and the sequencer compares** | Chosen |

A pulse has three measures. For the processor, a timer that is late while the process has not computed shows time that was denied, and a fixed task shows the core's speed.
For the disk, it is the time of flushes beyond what their bytes explain. For the link, it is the bytes that TCP has not had acknowledged within a pulse, for each other station.
Blocked writes would not do: in a large fleet each pair's bytes fit in its socket.

## What failed
| First try | What happened | Change |
|---|---|---|
| Tell the thin station that it is benched | It heard 6 s late, behind its own backlog: 27.9; 13.0 (20.8; 3.5) | Both ends reset their clogged connections, and pulls over that link rest |
| A new sequencer answers a hello with its own bench | That was still empty, so the slow one took the lead back. In the simulator a call never ended | It takes in the hello first |
| No replay for a benched station | The next sequencer remembers no small epoch, so segments trickled from the old one: 36.6; 22.7, and 8 minutes in the simulator | What only a thin station has counts as lost. Silence still starts no replay |
| A sequencer judges others while it ails | Its full link made a sound station seem silent | It then goes by no silence |
| Return after 5 s with no symptom | An idle station shows none, and was benched twice in one burst | 30 s, doubling each time. Silence keeps 5 s |
| Give a lost share to stations beyond its custodians | The worst of 24 losses went from 10.9 s to 10.8 | Kept, but it gained little until the sequencer was no longer spared while a station is down: then 7.9 s |

## False suspicions
At most 2% of stations, or two, are benched in any 30 s, and none while over an eighth ail. The limit for silence is twice what sound stations have lately shown.
`TestSlowStation_falseSuspicionsDoNotSpread` has every station stall again and again, for less than it takes to be down, and change its speed up to threefold.

| Stations; bursts | The slowest call, with benching, mean s | Without |
|---|---|---|
| 6; 16 | 26.9 | 24.3 |
| 26; 3 | 29.0 | 32.1 |
| 250; 1 | 68.2 | 104.5 |

So mistakes cost a fleet of six a tenth. The gains may be those of shares by speed, which come with the pulses. No replay was for a benched station's segments.
[The collapse](large-fleet.md) took a real network, and this has not been run on one.

Twelve real stations and their boats, all held to three cores, benched nobody. Held to one core, they benched some by mistake, once four together as a silent site.
The slowest calls then took 39.1 and 7.0 s, and every answer was right. That was not run without benching.

## A silent sequencer or site, among hundreds
A follower that hears nothing for 4 s keeps its stream, and calls the next three in line. One that is called by most takes over. That happens once in two minutes at most.
The price is that a sequencer which stalls for over 4 s is replaced, as it was once in the test above. A site whose stations are all silent is benched whole, beyond the cap.

`TestSlowStation_costs` strikes at five moments of a burst. This is the most that the slowest large call, made at another site, took longer, in simulated seconds:

| Stations | An owner: silent; processor; disk; link | The sequencer, likewise | A site; the sequencer's |
|---|---|---|---|
| 6 | 4.0; 1.6; 4.7; 4.7 | 6.9; 3.8; 5.0; 7.9 | 5.1; 10.0 |
| 26 | 3.1; 1.4; 2.8; 4.3 | 5.7; 2.0; 0; 1.7 | 4.1; 10.0 |
| 250 | 3.4; 1.7; 0.7; 3.1 | 5.0; 3.4; 0; 9.4 | 6.6; **10.8,** and 13.4 for a small call |

## Shares by speed
A share goes with a station's mean speed, less a fixed part for copies. That part, a quarter, is a guess. Speeds within a fifth of the median count as equal.
With every second station of twelve half as fast, three simulated bursts took 63.8 s in place of 80.9 (`TestShares_followSpeed`).

## A group that is down
Holding the epoch itself would stop the large calls that don't need the group. So the calls that probably do are held together, and one is tried alone every 10 s.
With 40 such calls, 14 epochs failed in 90 s in place of 77 (`TestGroupDown_largeCallsAreHeldTogether`).
