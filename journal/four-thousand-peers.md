# 4,000 peers under faults

## The questions for real machines
Since [the full size](full-size.md), the shore has changed for [overload and speed](overload-and-speed.md), and has run only with 512 boats. On 250 one-core stations, with all 3,750 boats and 200 million records:

1. Does the load survive a tenth of the stations losing power in its midst, with their unsynced writes dropped?
2. What do a cut site, a silent sequencer and a slow station cost in a burst? None has been tried at this size since each root is made twice.
3. Is there still a hot spot when many boats make one query?
4. Is any answer wrong, or any commit lost?

The full size has a machine for each five boats, and costs 800 core-hours. 242 are left, so 75 boats share each machine of two cores, and only 800 of them make the one query.

## The answers
**Nothing was lost or wrong, no call or epoch failed, and no station passed 645 MiB. Every fault costs more than its target.** [The manual](../docs/scale.md#the-same-stations-with-a-later-build) has the figures,
each of one run of `8e119f03`, and [the report](../docs/scale/250-stations.txt) every table.

1. The load survived, and two stations found a write that was cut short. It took 590 s, where it had taken 614 with no fault and 512 boats. Its roots came at most 115 s apart, and the median is 66.
2. The slowest large call lost 12 s to a slow station, 26 to a paused sequencer, and 59 to the cut of another site. Calls in that site ended 105 s after the heal.
3. The busiest station sent 1.9 times the mean, where it was 4.5. But that was with 3,750 boats, and these were 800, so it doesn't settle the question.
4. The judge checked 1,280 answers with 336 million records, and 495 commits of probes. `verify --ashore --all-copies` passed on 253 million records.

## The method
    bench scale run --machines 300 --boats 75 --herd 800 --phases up,load,burst,herd,cut,silent,slow,end --budget 32m \
        --minutes up=3m,load=11m,burst=3m,herd=2m,cut=3m,silent=2m30s,slow=2m30s,end=3m30s --loading 20 --ageing 500 --lead 4s --limit 4m \
        --faults-for 110s --cue-wait 90s --verify-limit 3m --small-site b --shape --boat-env "GOMEMLIMIT=250MiB GOMAXPROCS=2" ...

Stations had 200 Mbit/s, and every path 0.5% loss and 1,500-byte packets. The round trips were these, in ms. Earlier runs recorded only their range.

| | a | b | c | d |
|---|---|---|---|---|
| a | 50 | 150 | 100 | 300 |
| b | | 150 | 200 | 250 |
| c | | | 50 | 200 |
| d | | | | 50 |

It took 197 core-hours. The test network delays a first packet to a machine that it has not served for half a minute, by up to seconds. That may explain some of the stations that were taken for silent or thin.

## Where the time goes
The burst took 69 s. The limit is 21, which is the worst call's bytes on its own link.

| Phase | Half / 90% / the last had ended, s | One call: typical / slowest 1% |
|---|---|---|
| Upload | 13.6 / 17.6 / 22.3 | 8.3 / 14.0 |
| The wait for the cut | 20.8 / 20.8 / 45.0 | 7.3 / 12.9 |
| Documents | 32.0 / 32.0 / 52.1 | 11.2 / 11.2 |
| Indexes and top | 52.1 / 52.1 / 57.3 | 20.0 / 20.0 |
| Partner, rebase and seal | 55.9 / 56.3 / 57.8 | 3.8 / 4.8 |
| Query | 62.1 / 63.9 / 68.8 | 5.9 / 12.0 |

Until 90% had ended, the stations computed for 20% of the time, and the kernel, the test network and the host took 23%. They sent for 5%, and waited for 51%: for each other's jobs 20, for the leads 15, and for boats 12.
Of the last ten calls, three waited longest in their query, two in their upload, and two had begun later. [What stands in the way](overload-and-speed.md#what-stands-in-the-way) is as it was.

## What it showed
- **A share was made again although the other side had it,** and the burst's root waited 41 s after both sides had made it. [That is fixed](bugs/a-returning-site-voids-the-other-sides-copy.md), but has not run on real machines.
- **One late job cost the paused sequencer's burst 18 s of its 26.** It built for 25 s, where the median is 3. Its stand-ins were asked 5 s after the last other job had ended, and then fetched
  its old segments for up to 12 s, as few of them were custodians. The first owner finished in the same second. Giving all of it to the custodians of its side was not tried.
- **Four stations were benched for a thin link with no fault of theirs,** three in the load and one 4 s after the heal. 137 connections were found dead in the 9 s after that heal, and their unsent bytes would look like a thin link.
  One of the three was also the late job's owner, so its machine may really have been ailing.
- **While 250 stations joined within a minute, 29 were taken for down** for a moment. No call was waiting.

**No test is expected to fail for this,** as the benchings and the late job showed only on real machines.
