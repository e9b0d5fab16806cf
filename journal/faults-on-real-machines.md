# What real machines showed about faults

[Benching](benching.md) was built against the simulator and one large machine. This is what went wrong beyond those.

## Busy stations were benched
On 26 sound virtual machines of one core, the sequencer benched ten in 12 minutes for their processors. The five for which
there are counts by the second had no idle time, and their traffic was at a peak. The kernel, a tunnel and steal took over half of the
core. A station counted that as time denied to it, and was compared with a median that might be idle.

| Option | Verdict |
|---|---|
| Read the machine's system time | Not built. It needs Linux, and on a large machine others' work would excuse a station that is stopped |
| **Count up to 10 ns for each byte on a link as the station's own work** | Chosen. The figure is a rough guess, as the machines counted packets and not bytes |
| **Demand also half the speed of the slowest eighth** | Chosen. Among hundreds there is always a tail |

The two were not tried apart. The next trial on 26 machines benched no sound station, and one at a tenth of its speed after 2 s.
On 250, stations were benched for their processors 11 times, from the joins through a load and a burst, and the logs can't say which were really slow. One of those cost
an epoch about 6 s, as its finished share of 734 rows was done again by stations that fetched for up to 9 s. Such small shares stay.
In the next burst four were benched within 21 s, and the indexes took 45 s in place of 29. So among hundreds a slow processor must last 3.1 s, not 1.1.
A real one then adds 4.0 simulated seconds, not 1.7. That has not been tried on those machines. In a later burst, three of the four that were
benched were losing over half their time to steal, and so were slow indeed. The fourth was only busy, for four seconds.

One of them deadlocked in its store, and was not benched for three minutes, as its pulses went on. A station whose store keeps a lookup waiting for 8 s sends none.

Reading the code showed a second risk: at 300 ms, one connection in slow start looks like a thin link to an idle receiver.

| Rule for a station with one or two late connections | The most that a thin link adds among 250, simulated s |
|---|---|
| None | 3.1 |
| Never bench it | 5.7 |
| Wait a second longer | 5.5 |
| **Wait only while its link gets faster** | 3.3 |

**Still wrong:** after a site's link heals, its connections are in TCP's backoff, and two of its stations were benched as thin.

## A lost sequencer
A trace of the machines' events showed that the election took under a second. The rest went on these.

| Cause | Change |
|---|---|
| The next sequencer knew no small epoch. Calls failed and were halved until stations asked for replays, one root after another | The standby gets small epochs too, with their builders. All that have lost one are revived at once |
| The last root was known to stations, but not to the standby, which was told after the vote | It is told before |
| Each survey and fetch waited 5 s for stations of the lost site, or 20 s among hundreds | The new sequencer benches those that are absent |
| A sequencer on a thin link filled the bench with stations that only seemed silent, and kept the lead for 85 s (campaign seed 90411) | It goes by its own unacknowledged bytes, and such stations don't take its seat |

These are the slowest large and small calls in seconds (`bench portcall --case faults-6` and `faults-26`). Each is one run, on a machine that others kept 77 to 97% busy.

| Fault | 6 stations: before | After | 26 stations: before | After |
|---|---|---|---|---|
| None | 18.3; 2.6 | 17.0; 3.5 | 24.7; 4.4 | 35.0; 6.6 |
| The sequencer is paused | 28.2; 12.3 | 20.3; 9.3 | 23.5; 10.7 | |
| Its link is thin | 28.2; 15.8 | 24.4; 10.6 | 20.3; 6.2 | |
| Its site is cut off | 36.8; 15.3 | 25.7; 12.9 | 30.3; 19.7 | **47.6;** 11.9 |

So the site still added over 10 s to a large call among 26, in a run so loaded that its calm wave took 35. Among 250 simulated stations it adds
9.8 s to either kind, in place of 10.8 and 13.4. That known bug's test has become a case of `TestSlowStation_costs`, with the same limits.

## A root that was settled twice
The trial's log had one root made by both lanes. A traced run did the same after boats had left their stations and offered their runs again.
The second offer got a large epoch of its own, which had nothing to do but the small calls that the rebase had too. Such an offer joins the
epoch that has its runs. The trial's logs don't show who repeated its offer.

## A flood went round the stations
[A flood](the-boats-call.md#a-flood) was slower after each run was to be taken only once. We guessed that uploads starved the epochs. But a
log of the boat's attempts showed an error: the station told it to leave out its earlier runs, and then refused the next commit for want
of them. The boat called at another, which checked, sorted and offered them all again, and after three it could only wait. The test had a
second station, and so passed. The slowest hand-over went from 16.6 s to 4.8, at 54 and 58 calls a minute. The machine's load changed too much to compare those rates.

## Packets at the sequencer
Among 250, an idle sequencer's core was half full, mostly in the kernel. So in such a fleet reports on jobs share the packets of pulses, links ping
every third second, and followers seldom ping a sequencer that pings them. By counting, that is a third fewer packets when idle and half in an
epoch. **A second run showed no clear gain:** it had 4,000 to 10,000 segments a second each way before the burst, against 6,000 to 10,000, and still 30% of the core
in the kernel. Neither run was wholly idle then. Fewer pulses would delay benching by about 1.5 s. Gathering them at one station of each site was not built.

**No test is expected to fail for this,** as the cost of losing the sequencer's site was seen only on real machines.
