# From the root to the answer, on 250 stations

[The rehearsal](rehearsal.md) left three puzzles: `sync FILTERS` made a burst slower, a query took 12 to 26 s in place of 4, and boats downloaded more than before.
A second run, of `63ded7ef`, added a herd. **No change below was in either run.** Figures from one machine were taken at loads of 30 to 260, so trust bytes, and times that a link bounds.

## Why `sync FILTERS` was slower
After the root it did its work: most answers came 2 to 6 s later, where they otherwise took 9 to 12 in the median. The root was late, for two reasons.

- **The sequencer's core was full from the 9th second to the 57th,** while other stations were mostly idle. Two fifths of its profile was `answerKeeps`, and under 1% queries. That held up the small calls.
  With that mended, they took 7 / 11 s in the second run, in place of 27 / 39. Without filters they took 4 / 7.
- **Uploads were slower,** and 19 missed the rehearsal's main epoch, where 2 had without filters.

| Uploads of 100 that took over 12 s, where 8 is usual | First burst | With `sync FILTERS` | A later burst, with a fault |
|---|---|---|---|
| The rehearsal | 0 | 14 | 8 with slow stations, and about 20 with a loss of power |
| The second run | 3 | 17 | 0 with a silent sequencer |

Two stations with such an upload were more than half idle, and took it at a crawl for ten seconds. From the first row we guessed that only the age of the connection mattered. The second row says otherwise.
One machine did not show the effect, with a queue of 200 ms or with a token bucket like the test network's. There the boats' machines were three quarters busy with the downloads. **So the cause is not proved.**

From 100 stations on, a large call now starts its prefetch at the hand-over. The root takes far longer than the download there. On ten stations it would cost the median call about a second (14.4 s in one run, against 11.7 to 15.4),
as it [did before](prefetch.md#when-to-start). One boat's download still overlaps the uploads of boats that came later.

Passing the prefetch through the boat's station, in place of referring it to the custodians, changed nothing in three runs each on ten stations: uploads took 7.96 s against 7.88.

## A boat's connection forgets its rate too
[BBR forgets its rate](transport.md#between-stations-bbr-forgets-its-rate) in a pause. On boats' links we restarted it only when the rate had risen past its best so far. So a connection that had once been fast was never helped again.
In the scenario every boat downloads a kept area first, and makes its query after a minute's wait.

Twelve boats each made five calls at one station, with a query of 10 MB after each ([the script](trials/calls-again.patch)). These are the 16 queries for each round trip that were not a connection's first. The three builds ran side by side.

| Median / the worst three, s | 50 ms | 150 ms | 300 ms |
|---|---|---|---|
| Before | 2.5 / 3.6, 3.8, 5.9 | 2.7 / 6.2, 6.8, 15.0 | 3.5 / 4.2, 11.3, 12.7 |
| **Restart also when the rate has fallen by a third** | 2.0 / 2.2, 2.3, 2.5 | 2.4 / 2.6, 2.7, 2.7 | 3.5 / 4.6, 4.9, 6.4 |
| That, and around every burst, as between stations | 2.0 / 2.1, 2.1, 2.4 | 2.5 / 2.6, 2.6, 3.1 | 3.6 / 4.5, 4.5, 5.4 |

The last row gains too little for opening every transfer with a large window. One upload of 48 took twice its time before, and one took 1.5 times with the change. With `sync FILTERS`, which gets no padding, no build had a slow query.
[An earlier trial](the-critical-path.md#what-failed) of such restarts compared only medians, and saw nothing.

## A boat's bytes
The call that received 54 MB had an answer of 758,000 records, at the usual bytes for each. On 26 stations of one machine, with small calls, the median download is 12.36 MB for `5e6d719c` and 12.40 for `63ded7ef`.

But on 250 machines, queries by time or species took 0.67 to 1.25 D, with a median of 0.8 in the last two bursts. Nearly all that were fetched ahead, from idle stations, took 0.67 to 0.73. We infer that the rest was parcels that had waited a second
for a core, and so [went as stored](herd.md). That saves nothing where the network's bytes cost as much CPU as coding does.

| 56 different queries at 26 stations, two runs each | Down, MB | Worst call, s |
|---|---|---|
| Stored after 1 s | 7.8, 8.6 | 7.6, 8.3 |
| After 4 s | 6.7, 6.8 | 10.3, 10.8 |
| **After 1 s behind two large queries' worth of entries, or else after 4 s** | 7.5, 7.7 | 8.7, 9.9 |

A burst of 100 gives a mean station a fifth of that queue. Such a herd pays a second or two for it. A first pair of runs, at a load of 180, took 15.9 s with 1 s and 22.9 with 4.

## Copies wait for a lull
In the second run, one epoch's copies began 8 s after its root, and filled 150 cores while the next epoch was building. In another burst they filled 230 while the last queries ran, which took up to 42 s.
A station's own idleness says little, as its copies come from dozens of others.

From 100 stations on, a share of 256 segments or more waits while its root is under 15 s old, or the station has had a large job in the last 30 s. It waits before any request is made, so no timeout changes. A lost station or a missing segment ends the wait.
We first bounded it at 45 s. But the sequencer holds large calls back at a lag of a minute, so the bound is 30 s. **A second epoch that takes longer than that still meets the first one's copies,** and new segments are on one disk for up to 30 s more.

## The herd
The stations that ask first relay every parcel, and each served four others besides its boats. With 150 boats, the busiest station sent 6.45 times the mean. A relay now serves two, and outside small fleets a boat twice leaves a station that is passing on four queries.

| Busiest station over the mean, one query | Before | Two for a relay | Leaving at four | **Both** |
|---|---|---|---|---|
| A model of 541 boats, placed as in the rehearsal | 4.1 | 3.4 | 3.0 | 2.3 |
| 56 boats at 26 stations | 2.8 to 3.1 | | | 2.0 to 2.2 |

The worst call took 5.5 to 6.1 s before, and 5.6 to 7.7 after; at a load of 180, 12.5 and 17.0. With fewer boats than stations the mean is about one answer, and a relay with a boat already sends three.

## What is left
- **The boats' machines bound a query.** Twenty queries cost one of eight cores about 65 core-seconds, over half of it in the kernel and the host. That is 8 s, and would be 35 for a herd of 90.
- **The aims for `sync FILTERS` on one machine are missed.** A lone call took its upload and 4.4 s, not 2.5: 2.6 s is the epoch and 0.7 the query from the boat's disk.
  The slowest of eight took 18.6 s, and 19.9 with `5e6d719c` and filters, in one run each. Its upload and the two epochs take 15 s of that.
  Its largest download was 13.2 MB against 12.7, which we have not explained.
- The sequencer's own copies still lag by minutes after a burst.
