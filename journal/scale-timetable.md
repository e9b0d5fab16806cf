# Fitting the scale scenario into half an hour
The machines for [the scenario](../tools/bench/scale/README.md) can be had for 38 minutes at 250 stations, with 48 cores for all boats, and for about 33 at full size.
[The last run](reports/250-stations-background-copies.txt) took 32 minutes for a load and four bursts. This one must have six bursts, a steady load and a herd.
The figures below are estimates from that run, with a third more disk for a fourth copy, unless they are said to be measured.

| Phase | Minutes | Boats' CPU, core-s | The fullest station then holds, GB |
|---|---|---|---|
| `up`, and `load` at 500,000 records a second | 7.8 | 9,700 | 5.9 |
| A burst: 30 s to prepare, 50 of calls, 10 to tally | 1.5, or 2.5 with a cue and probes | 1,600 | 0.57 more |
| All six, and `move` | 12.7 | 9,600 | 9.3 |
| 200 calls a minute, for five minutes; ten | 7.3; 12.3 | 16,000; 32,000 | 15; 21 |
| `herd` of 150 boats, and `end` | 4.5 | 800 | |

- **A disk of 8 GiB can't hold the run,** and only that disk loses unsynced writes. A short retention doesn't help, as two thirds of the growth is new records.
  So only the stations that will lose power start on it, `power` is the third burst, and `move` then takes them to a larger disk.
- **48 cores can barely offer 200 calls a minute.** A call cost the boats' machines 19 core-s: 11 to prepare, 7 to make and 1 to tally. At 16, and with
  each of 500 boats' first calls prepared beforehand, they would be about 80% busy for five minutes, and over 90% for ten. So the report says whether they bounded the load.
- **Memory.** A boat stays at its limit of 580 MiB until it has been idle for some seconds. With `GOMEMLIMIT=300MiB GOMAXPROCS=2` it was measured at 332 MiB,
  and took no more CPU, so 90 boats fit in 32 GiB.
- **Preparation.** A boat fetched each range of its plot, kept it, and released it after the commit. Fetching alone is enough if the commit comes before the link goes down.
  Its process then took 4.8 to 5.6 s for a call, measured with five calls on one machine. The last run's took 6.6 to 6.9 s, on other processors, so the gain itself is not known.

## Records to correct
2,600 calls make 177 million corrections, and each survey call needs a plot of twice its share. The atlas has too few records, as [the run of 30 minutes](background-copies.md#thirty-minutes-of-calls) found.
Letting boats share records would need the merge rule in the judge. Instead a boat goes back to its own plot. Its commits are in order, so the judge need only apply them in order.
A record that an earlier voyage may have deleted is put whole. So a voyage follows from its number, whichever earlier ones were made.

## Wrong guesses
- **A deadline would cut a load short.** A slice that has been imported settles anyway, at its boat's next sync. So boats load two fifths at a time, and none begins a slice that would end too late.
  Later voyages avoid the slices that were left out.
- **A condition that no record meets would fetch a plot without printing it.** It returned in 0.4 s, too soon for the link to have carried the plot, and the commit took 6 s in place of 1.5 to 2.
- **Answers grow with the atlas.** Queries were narrowed by all the planned growth. In the judge's model of 1,600 calls on 200 million records, the median box then had 112,000 results
  and the mean 149,000, in place of 200,000, as new records lie in clumps. So boxes allow for half of the growth, and only for voyages that are ashore.
  One query of 140 had 4.75 million results, about as many as the hot voyages put at one position. Queries avoid that position, and the voyages' dates.
- **The hot species and bay could be in the loaded records.** Then no burst could be compared with the last run's. They are in the steady load's voyages, as are the giants.
