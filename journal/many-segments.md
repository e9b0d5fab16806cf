# A station's memory among many segments

The fleet here is six stations of one thread, with three copies and 4 segment bits. One boat imports 100,000 new records at a time, and syncs.
Each such call changes 150,000 to 200,000 segments. Figures are single runs, on a machine with a load average of 90 to 250.
A heap is the largest of profiles that were taken every three seconds. Go's collector lets any station reach about 610 MiB.

## The machine that was lost during `verify --all-copies`
In [the rehearsal](rehearsal.md), a witness's machine was lost while that ran. **We found no cause in Tidewater.**

- It fell silent 25 s into the first pass. There a station only reads its own share, of about 260 segments, one at a time. A witness is asked for nothing more.
- The other 248 stations that did not lead the check peaked at 554 to 579 MiB. Among them are the five other witnesses, and those who then read its share.
- Its guest had 3.1 GB of page cache, as had the leader's. The host counts that, and its own work, against the machine's 4 GiB.
  So it may have run out with no process growing, or been taken back. Nothing that was saved can tell.

## The station that leads a check
That one did have costs without a bound. On 250 stations it sent 66 MB of requests and got a message for every segment. It was benched as silent three times, first
two seconds into the check. It kept a task for each copy of each segment, and made and encoded all stations' shares at once.

| `verify --all-copies` of 376,122 segments | Before | After |
|---|---|---|
| The leader's peak, MiB | **930** | 596 |
| Its heap, MB | 595 | 182 |
| Its CPU seconds, where the others took about 9 | 48 | 13 |

| Change | What it took from the heap above |
|---|---|
| A share is a list of places, of four bytes each | 290 MB |
| Shares are asked for in pages, of 32,768 segments among all stations. A request for hashes leaves out the keys | 155 MB |
| Stations are first asked 5 ms apart. Each gathers its answers for 2 ms times the number of stations | Nothing. This is for the leader's heartbeats, and **was not measured** on many machines |

The leader still lists the root's segments, at about 170 bytes each. That is 125 MB for 730,000.

## Under large calls
[Six stations with a retention of 10 s had passed 700 MiB](repair-passes.md#what-still-follows-age-or-size). We had suspected the collections. They were a quarter of a heap, or less.

At 300,000 segments the largest part was the copier's, at 120 MB of 335. It made half a dozen lists of its whole backlog. It takes that 16,384 segments at a time, by keys, so that a
segment's versions stay together. At 475,000 segments it then held 97 MB of 366. The old code was not run at that size. No share of a fleet of 250 stations comes near a page.

**That did not solve the problem.** From 400,000 to 575,000 segments, stations that were not the sequencer stayed under 625 MiB, as they had before up to 350,000.
The sequencer reached 815 to 871 MiB in three of eight calls. In each of those it was doing earlier work again, or looking for lost segments. One such heap had 609 MB:

| Held by | MB |
|---|---|
| Nodes of top trees, read through the sequencer's cache | 134 |
| Lists of tasks, and their division among stations | 120 |
| A survey of which segments are lost | 57 |
| Pages of the store's index | 49 |
| The audit of marks that follows a start | 36 |
| The grid of segments | 28 |
| A collection | 25 |
| The copier's backlog | 20 |

No one change would make room for good, as most of these follow the number of segments. `TestKnownBugAStationsMemoryGrowsWithItsSegments` shows that for one of them, a collection's listing.
The calls took up to two minutes. In two stations' profiles, a quarter and a third of the CPU went on looking up marks one by one.

## Under the one budget of memory
[The budget](one-budget-of-memory.md) **does not cure this.** Six stations of one thread had 2 segment bits, and took eight calls of 50,000 new
records, to about 400,000 segments. These are single runs on a busy machine, in which partners were replaced as silent.

| | The largest peak, MiB | The next |
|---|---|---|
| The collector's limit rises to 630 | 731 | 676 |
| To 610, as now | 755 | 661 |
| And the cache of top trees is emptied while the heap is over its ceiling ([patch](trials/top-cache-gives-way.patch)) | 715 | 691 |

The differences may be chance, and the patch would have a large sequencer read its top tree again, so it was left out. In the first run's
largest heap, of 546 MB, lists of an epoch's tasks took about 240: as found, as divided, and as received. The top trees took 59, the copier's
backlog 52 and a collection 48. None of the lists can wait or shrink. The next thing to try is to make and send them a page at a time.
