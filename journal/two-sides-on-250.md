# Two sides on 250 machines

## The questions
One machine can run 250 stations only with tiny data, and its network costs it next to nothing. So it leaves these open, and the full size depends on them:

1. What does a burst take on 250 one-core stations at `d3ab02e9`? Second opinions never ran there, and the 71 s are a model's.
2. Does such a fleet, with 200 million records, come through the upgrade to two sides and seals, with every answer right?
3. What does the same burst then take, and which step bounds it? A side has half of the cores, and a builder half as many sources.
4. Stations of a large fleet no longer pad their connections to each other. Does a stage start more slowly for that over real delays?

The smallest fleet that answers them is that of [the last run](../docs/scale.md): the costs in question grow with the number of stations.

## What happened
**Neither build came through.** No wrong answer was seen, but few answers were given. Each figure is of one run, and nothing here is fixed yet.
The machines are like the last run's, with 540 boats. `7666d2a8`, which made each root once, had loaded 200 million records in 424 s there, and taken 57 s for a burst.

| | `d3ab02e9` | Two sides |
|---|---|---|
| Forming 250 stations | 46 s, and 43 MB sent by each | 27 s, and 2.2 MB |
| The load of 200 million records | 97 million after 11 minutes. Stopped | 107 million after 7 minutes, and 150 after 17. Cut short |
| A burst, on 150 million records | Not reached | No large call had ended after 210 s. Small calls took 7.1 / 10.5 s |

So questions 1, 2 and 4 have no answer. The older build's data was wiped, and the newer one loaded afresh: `3a9f4a87` for the load, and `dfc616b2` for the burst.

### The load: work is redone because stations are busy
- With `d3ab02e9`, one epoch's indexes took 6 min 55 s. Busy stations were benched as silent or slow, their shares were done again, and that made others busy.
- With two sides, an epoch of 32 million edits took 32 to 36 s for its documents and 59 to 93 s for its indexes. A job of documents pulled rows for 21 to 30 s, and built for about 3.
  **So the exchange of rows bounds it, and not the building.**
- 243 of the 250 stations were falsely benched at least once, and 2,500 shares were done again. The partner was replaced three times in one minute.

### Deposals that feed each other
In the load's fourth minute a call had queued for 3 minutes, and its station deposed the honest sequencer. [The new one began afresh](deposing.md#a-queue-that-is-longer-than-3-minutes), so more calls passed 3 minutes.
Only one station is deposed at a time, and the stations came to differ on which. Four of them then led at the same time, or within seconds of each other, and handed work to the same builders.
The fleet was still deposing half an hour later, when all stations were restarted on the newer build. It then settled what was waiting within two minutes.

One site's 63 stations were restarted by hand in the 21st minute, by a command that was cut off. The report has them as dead, and nothing after that minute is a clean measurement of the load.

### The burst: all stations ask four
The burst's 100 calls were one epoch. It failed after 161 s, for a chunk whose four holders had not answered. The same calls then settled as two epochs of 50, in 52 s and 90 s.

| Requests of `walk` and `walk.bulk` | Served | Of those, failed |
|---|---|---|
| Each of four stations, which were the four that the sequencer benched again and again | 22,000 to 26,000 | 98% |
| The fifth busiest | 798 | |
| The median station | 215 | |

Those four were also too busy to serve their `rows`, so the jobs of others stalled. [The asker was traced afterwards](one-gap.md), and these were our guesses before. The count is about the stations times the calls.
One guess is an old segment that every builder needs, as when all new ids fall in one gap. Another is something that is fetched for each run.
The load on one group also depends on retries: each asker gives up after a few seconds and asks again, so the answers that were begun are wasted.

### Nothing was found lost
A second burst, with filters, was cut short before it began. At the end the log had all 979 acknowledged commits, and `verify --ashore --all-copies` passed on 236 million records.
The judge checked only 20 answers, and all were right. It reports one violation: only 542 of the 790 peers were seen at the one settled root.
The other 248 are as many as the machines that passed that step's limit of 90 s while they waited for the fleet to be quiet. So they probably never reported a root; that was not checked.

## What to do first
1. Find the asker of those walks. `tidewater_requests_total` shows the four at once, so a smaller fleet with 100 calls may do.
2. Depose on evidence that an epoch has stopped, and not on a call's age alone. Make the stations agree on who is deposed, and test that with hundreds of stations and a queue.
3. Bench no station for being as busy as the rest, and bound the share of work that may be redone at once.
4. Make large epochs smaller. Fewer rows in flight shorten every wait above.

The simulator showed none of this. It had no long queue in a large fleet.
