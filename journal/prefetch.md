# Fetching the next query during a sync

## The problem
A port call uploads, waits for the shore, and only then downloads. The downlink is idle for the first two, and on a link of 300 ms the
cold query that follows took a quarter of the call. `sync FILTERS` names that query in advance. But its answer must be that of the settled
root, which doesn't exist yet.

## What was built
The station names its head in its first notice. The boat caches the query's nodes at that root, on other streams, with the code that any
query uses. Once the head has moved, it brings the cache to the new root with the [recipes](kept-refresh.md) that refresh kept areas. The query
is unchanged: it walks the settled root and checks every hash, and merely finds nothing missing. So a prefetch can waste work, but can't cause a wrong answer.

- It starts from the station's head and not the boat's own root, which may be months old, or collected.
- A fetch that is under way when the result comes is allowed to end. Cancelling it would lose what is in flight, and the segments that are
  half there could not be rebuilt by recipes. This is reasoned, not measured.
- It gives up after 10 s without progress, once at each of the two roots, and the sync then exits 0 with `prefetch_error`.
- With less than 512 MiB free, it waits until the head has moved. Without that rule, a test's prefetch filled the disk and its sync exited 1.
- If the boat has the data in a range with a kept area, it does nothing, as the refresh brings the changes.

All figures below are from one machine of 32 cores under a load average of 25 to 35. Trust bytes most, then CPU, then times.

## Recipes or changed leaves
One station with 2 million records and one boat, each on one thread, over loopback. The boat has cached a box of about 200,000 records.
Others then make some edits, and it syncs again with that filter. The second way was a throwaway switch that skips the recipes, and fetches the inner
nodes and then the changed leaves. Pairs are recipes / leaves, one run each.

| Others' edits | Records new or changed in the box | Down, MB | Station CPU, s | Boat CPU, s |
|---|---|---|---|---|
| survey: the cold fetch | all | 11.7 | 1.00 | 0.99 |
| up to 5 x 40,000 | 37,720 | 2.1 / 3.1 | 0.34 / 0.27 | 0.36 / 0.38 |
| then up to 5 x 100,000 | 87,152 | 4.8 / 6.2 | 0.55 / 0.53 | 0.60 / 0.57 |
| scattered: the cold fetch | all | 17.8 | 1.10 | 1.01 |
| 2,000 | 97 | 0.03 / 0.87 | 0.06 / 0.07 | 0.13 / 0.13 |
| then 20,000 | 982 | 0.14 / 3.6 | 0.15 / 0.24 | 0.23 / 0.32 |
| then 200,000 | 24,068 | 2.2 / 13.8 | 0.72 / 1.08 | 0.60 / 0.96 |

We feared that recipes, which read both versions of a leaf, would save bytes at the cost of CPU. They don't: for survey traffic the two cost about the same,
and for scattered traffic recipes take a third less, presumably because only the changed rows go through the downlink's codec. So recipes are always used.

The prefetch is not free, though. When others change a tenth of the atlas at random during the call, the station does 1.8 s of work for the query instead of 1.1.
Only 0.7 s of it is after the result.

Whole calls agree. One run each, worst of three calls:

    portcall --records 1000000 --stations 3 --earlier 30 --boats 3 --edits 50000 --results 100000 --procs 1 --rtt 150ms --station-rtt 50ms --profile P [--prefetch]

| | survey: no filters | leaves | recipes | scattered: no filters | leaves | recipes |
|---|---|---|---|---|---|---|
| Call, s | 9.3 | 8.2 | 6.9 | 13.6 | 12.7 | 11.4 |
| Down, MB | 6.8 | 6.6 | 6.5 | 8.6 | 15.4 | 9.0 |
| Boat CPU, s | 0.75 | 0.85 | 0.83 | 0.91 | 1.46 | 1.15 |
| All stations' CPU, s | 10.6 | 10.7 | 9.2 | 19.3 | 20.1 | 17.6 |

The stations' CPU is mostly settling, and its noise is larger than the difference.

**The boat's own rows are sent back to it**, unlike in a kept refresh. Working them out means decoding and deriving all its pending edits, on a core that
boats may share, and in the benchmarks few of them lie in the next query. This was not measured. A boat whose next leg covers its last one downloads those rows after the
result, as it would without filters.

## When to start
The download's acknowledgements share the uplink, and its queue delays those of the upload. A throwaway build started the prefetch at three
different moments, and logged the notices. Figures are the median and the worst of ten calls; the four runs were side by side.

    portcall --records 1000000 --corrections 0 --stations 3 --earlier 3 --boats 2 --waves 5 --rtt 300ms --procs 2 --station-rtt 50ms [--prefetch]

| Start | Handed over, s | Result, s | Whole call, s |
|---|---|---|---|
| No filters | 11.4 / 11.9 | 14.8 / 17.1 | 19.7 / 22.9 |
| **At once** | 12.0 / 12.5 | 15.3 / 15.8 | **16.6 / 17.6** |
| After 4 s | 12.1 / 12.7 | 15.3 / 17.4 | 17.1 / 19.9 |
| At the hand-over | 11.4 / 12.3 | 15.9 / 16.9 | 17.9 / 22.3 |

So the aim of not slowing the upload is **missed by 0.6 s** at 300 ms. In three more pairs of runs it was 0.5 to 1.1 s at 300 ms, and at most 0.2 s at 50 ms. Waiting for the
hand-over avoids that, but the result came no sooner and the call ended later. It would also take the stations' CPU just when they settle.

## With faults
On 500,000 records and 5 stations, `portcall --prefetch` ran once each with `--kill station --silent`, `--kill coordinator`, `--outage 20s`, `--contested --moves`,
and `--shape all --profile scattered`. All 25 answers were right. No query took more than 0.4 s, and no call used more than 0.36 of 2 D + 1 MB.

## A wrong guess
The first version read whichever range the boat held whole at its own root. A boat that had joined an empty atlas holds every range whole, and fetched
400 KB where a cold query takes 160. The range is now chosen at the station's head, as a query would choose it.

## Not waiting
`sync --no-wait` hangs up at the notice that the commits are on two disks; the stations already settled such commits without their boat. That notice used to
come even if some commits were refused, as the result followed. It is now withheld then, so the boat waits for the result, which names them.
