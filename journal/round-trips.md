# The round trips of a call, outside its epoch

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

## The problem
The slowest call of a burst took 21.4 s, of which 9.5 were its upload and about 4 its query. A small call among them took 2.7 s, and the aim was 2.
A throwaway build logged the start, first byte and end of every request, and every event of the stations' machines.

## A small call, at 150 ms, with stations 50 to 300 ms apart
| Step | Before, s | After, s | What it is |
|---|---|---|---|
| Until the station has the upload | 0.3 to 0.55 | 0.12 to 0.15 | Three or four flights became one, by [striping](striping.md) |
| The second disk | 0.07 to 0.27 | The same | The nearest custodian of the run |
| The offer | 0.03 to 0.17 | The same | Half a trip to the sequencer |
| Documents; indexes | 0.08 to 0.37; 0.2 to 0.35 | The same | The farthest builder of each |
| The vote | 0.08 to 0.2 | The same | |
| The answer, and the result | 0.13 to 0.24 | The same | Two halves |
| The query | 0.6 to 1.1 | 0.3 to 0.75 | One trip to the station, one ashore, and one for each loss or for over 200 KB |

A new connection adds two round trips, and a third for its subflows.

## What else changed
None of these was timed alone.

- **Parcels are packed in the order in which they are due.** A boat takes them in order, but custodians packed them as they came. In a burst at a load of 100, some took 2.7 s to come, and queries 3 to 6 s.
  A request now says how many entries come before it. A parcel that has begun gives way between batches, as a large one takes a third of a second.
- **A small query asks the nearest custodian,** in place of one chosen by a hash. A segment that has just been built must still come from its builder.
- **A query that touches an area read before** first fetched that area's inner nodes, so as not to get its leaves again. Nothing else was asked for during those 0.7 s. The rest is now asked for at once.
  That sends some top nodes twice, so it is done only if a segment's worth lies elsewhere.

## Whole bursts
`bench portcall --case burst --small 10`, one run each, on a machine 59 to 73% busy. They have other work of the same hours, which shortened the epoch.

| Median / worst, s | Upload | Query | Large call | Small call |
|---|---|---|---|---|
| One boat had only one subflow, [by a mistake](striping.md#what-went-wrong-on-the-way) | 7.1 / 9.0 | 2.8 / 4.0 | 17.2 / 18.6 | 1.79 / 2.03 |
| With that mended | 7.2 / 8.0 | 2.6 / 3.3 | 14.5 / 15.2 | 1.65 / 2.03 |
| With `sync FILTERS`, and no small calls | 7.5 / 8.0 | 0.45 / 0.47 | 12.0 / 12.5 | |

**The aim for small calls is missed.** In three quiet runs of a build like the first row's, the slowest took 2.1, 3.1 and 2.7 s. Here the slowest had a far station and lost a packet.
In busier runs they met the rebase of the large epoch, or the large queries.

## Not built
- **Offering a call before its second disk** would save 0.13 s in the mean. The sequencer would have to hold the vote, or be that disk itself, and the second station is also the check of a revocation.
- **Relaying to the nearest station of all** would save about 0.05 s. On real networks that station is in the same site, and so is a poor second disk.
- **Gathering before the query is asked** needs the query, which is what `sync FILTERS` gives.
- **A stripe of parity** would save a round trip for one loss, and cost a small query 8% more bytes. The slowest of ten mostly has two.
