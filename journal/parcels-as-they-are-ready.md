# A query's parcels go as they are ready

## The problem
On 100 one-core stations, a cold query of 200,000 records took 7 to 8 s in the median and 10 to 11 at worst. Its 14 MB need 2.3 s of the boat's link.
One machine did not show it: the same query took 2.3 s there. So [a throwaway build](trials/query-trace.patch) logged, on the real machines, each request of a boat, each
parcel's wait and packing, and the state of each socket. These are the 40 large queries of one burst, at `140bbd08`.

| From the result's arrival | Typical, s | Worst, s |
|---|---|---|
| The rest of `sync`: the log, conflicts, tags, rules and the directory | 0.01 | 0.04 |
| Starting the command | 0.02 | 0.1 |
| The plan, for the six queries by box and period | 0.9 | 1.4 |
| Top nodes, at the boat's station | 0.14 | 0.27 |
| **The station waits for the next parcel in order,** and the boat's link is idle | **2.6** | **6.0** |
| It waits for the boat's link | 2.5 | 5.7 |
| What is then still on its way, and the boat's last steps | 0.8 | Not worked out |

A query has about 25 parcels. Half of all were at the boat's station after 1.2 s, nine in ten after 3.0, and the last after 6.9. So nearly every query had one that took
3 s, and behind it lay most of the bytes. A packer needs 15 µs of its shared core for an entry. The busiest packed 309,000, where 95,000 would be an even share.

**The reports' "rest of sync" of 2 s is not the boat's.** It counts from the sequencer's line in the log, and so has the wait for the partner, and the vote.

## What was changed
| Change | Why | Its own gain |
|---|---|---|
| **Pieces of parcels go as they are ready,** twelve parcels at a time | The table above | With the next and the last, the second row below |
| Half of a new segment's parcels ask for the other side's builder at once | They [first waited in the hinted builder's queue](lent-custodians.md#parcels-go-to-the-twin), and reached its twin after 0.8 to 1.4 s. The misses on the way no longer hold the link up | Not measured apart from the first. It removes a test of the fleet's size |
| A station asks the nearest custodian | Most connections of a large fleet are idle. A small call's 200 kB were packed in 20 ms, and took up to 1.4 s to cross the shore | **None seen** in the median small query, which took 1.0 s with and without |
| BBR [restarts around bursts](transport.md#between-stations-bbr-forgets-its-rate) towards boats too | Six of the 40 began at about ten packets a round trip, and waited 1.3 s longer for their link. We had [refused this](from-root-to-answer.md#a-boats-connection-forgets-its-rate-too) for its large first window, but most of the others had one anyway | None of the 99 traced on 250 began so. Its time was not measured alone |
| A plan's counts end once they can't change its choice | It waited for the last of some twenty custodians | On 250 stations, 14 such queries took 0.4 s longer than the others, in place of 0.8 |
| A parcel of up to 2,048 entries passes large ones | Small calls' queries touch up to 22 segments, and so did not count as small. One parcel waited 3 s | Not measured |
| One goroutine compresses a boat's leaves, in place of one for each | The decoder waited for a place | On one machine with two threads, 0.81 s in place of 1.00, and 5% less CPU, in four runs each |

A query with a limit keeps the order, as it would pay for parcels that it never reads. The boat reads mixed parcels in coroutines, so there are no new locks. Leaves that come
early are read back from its store. Its CPU for a whole call was 1.7 to 3.3 s with that.

These are the same 40 calls on the same atlas, one run each, with other changes to the epoch. None has the change to plans.

| Query, s | Median | Worst | Median of the small calls |
|---|---|---|---|
| `140bbd08` | 7.7 | 10.3 | 1.2 |
| The first two changes and the last. The calls were in two epochs, so fewer asked at once | 4.7 | 7.9 | 1.0 |
| The others too. All but two calls were in one epoch | 5.3 | 7.5 | 1.0 |

A herd of 56 boats at 26 stations of one machine, one run each, took 9.8 / 10.1 s before and 8.6 / 10.1 after with one query, and 11.6 / 13.2 against 7.6 / 10.1 with different ones.
The busiest station sent 2.0 times the mean before and 2.3 after with one query, and 3.4 against 2.9 with different ones.

## On 250 stations it gains next to nothing
A burst of 100 on 200 million records, with the same calls, one run each. Its boats were three or four to a machine of two cores.

| | Query: median / worst, s | Small query, median, s | Down, MB | A boat's CPU, s |
|---|---|---|---|---|
| `140bbd08` | 7.6 / 10.8 | 1.7 | 16.1 | 2.6 |
| With these changes, and traced | 7.3 / 10.9 | 1.3 | 16.7 | 2.8 |

The station waited 1.5 s for parcels in the median, and 7.4 at worst. **The cores are now the bound, at both ends.**

- The slowest packers had no idle time for six or seven seconds. Tidewater had about 30% of the core, the test network 48%, and the host 22%. Several were also passing on a boat's query, which is 30 MB through the same core.
- Nearly all the slowest parcels had waited 4 s and then gone as stored. By a rough count, one such station then took 21 µs an entry, against 29 before. So that rule was left alone.
- A boats' machine needs 6 s of both cores for its boats' serving processes alone, over their whole calls. Those that we looked at with four boats were full for three to six seconds of the queries.

What to try next is to refer boats to the builders of new segments, as they already are to the custodians of old ones. That takes two of the three crossings of each byte off the stations.
It costs a boat about ten handshakes, and does nothing for its own core.

## What is left
**The aim of 5 s for the worst is missed,** also on 100 stations:

- Four of those queries have over 320,000 records, whose 22 MB need 3.5 s of the link alone.
- A new segment is on two stations, and the segments of one area share a group. Some slow queries had a fifth more bytes than their records need, so their parcels waited long enough to go as stored.
  That saves a packer nothing where a byte costs 55 ns to send.
- A boat keeps to the first station that answers, at up to 150 ms more than the nearest. That costs about half a second of the upload, and as much of the query.

## With `sync FILTERS`
On the same 100 stations, before these changes, a burst took 45 / 54 s with filters and 48 / 57 without, in one run each. After the root, recipes took 2 s in the median and 6 at worst, and the query 0.5.
[The 131 s on 250](after-the-full-size.md#the-sequencer-as-a-sorter) had causes that filters don't explain: the sequencer sorted a run, and an upload missed the cut.

Recipes are still written only by the sequencer's side. A station that lacks a segment fetches it to write one, so the twin can't be found by trying. That was not built.

## Uploads
A survey's upload needs 7.3 s of its link, and a scattered one's 8.7. They took 0.1 s longer at 50 ms and about 1 s at 300, which is TCP's start-up. No station had two at once.
Those of 12 to 17 s that we looked at came from two boats' machines, of which the host was taking 40 to 69%, while their stations had time to spare. Two scattered ones of 11 s are not explained.

## The herd's `redeem`
The 29% that [failed at the full size](full-size.md#hot-spots) are no more than a question cancels once four of six witnesses agree, which is up to a third. We did not trace them one by one.
`92b04eb3` has since let boats `locate` on their proof of joining, and has a boat that is turned away end at a station of its own. The one herd since then, of 540 boats at 250 stations, made 150 `redeem`,
and its busiest station sent 2.7 times the median. But most of its queries failed for want of disk, so **the herd of 3,750 has yet to be run again.**

## Wrong guesses
- **That the boats' machines were the bound,** from their CPU for each call. But the first 50,000 records took 4 s, and the other 150,000 under 3.
- That the duties of a sync, the proof of the root or the wait for top nodes cost round trips. They run beside the call, or take one.
- That packers had no queues, as no parcel had left one in an earlier run. In this one a fifth did.
