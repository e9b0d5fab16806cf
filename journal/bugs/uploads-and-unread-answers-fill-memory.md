# Uploads, unfinished requests and unread answers took a station past 700 MiB

Covers K62. **Found by** [the earlier floods](a-flood-exhausts-memory.md#still-open), whose firm limits had all shut out honest boats.

| Load on one station | Before | After |
|---|---|---|
| 150 real boats with 7 MB each. The station had two cores, and was stopped for 60 ms in every 100 | 1,476 MiB, and 113 exited 3 | 589 MiB, and none did, in 45 s |
| 2 readers that each began 64 walks over leaves of 1 MB, and read nothing | 1,863 MiB | 591 MiB |
| 12 such readers | Not run | 1,030 MiB at the peak, and then 377 |
| 250 readers with an unfinished request of 4 MiB; 120 with 7 MiB waiting | Over 700 MiB | Under |

The first three are peaks of resident memory, from one run each on a busy machine.

**Cause.** Each member had a bound, and the crowd had none.

**Fix.**
- **Heavy uploads take turns.** A boat with over 512 KiB sends 24 KiB, and is then told its place. Sixteen fixed places would let sixteen satellite links hold up a harbour for an hour.
  So an upload counts by the share of its time in which it waits for the station, and not for its link. One that stalls soon counts for nothing.
- **The oldest message makes way.** Unfinished requests, by the memory that they really take, and large answers that wait to be read, have 192 MiB together. The earlier try refused the newest, so whoever came first and stayed shut out the rest.
- **Only an upload in its turn may fill a window,** once 320 MiB wait in all. Honest boats no longer send out of turn, so this cut doesn't meet them.
- A walk reads no further huge node until the last has gone. It used to queue eight.

**Tests.** `TestUploadQueue`, `TestHeavyUploadsThatNeverComeDelayAnotherOnlyBriefly`, `TestLargeAnswersThatNobodyReadsMakeWay`,
`TestHundredsOfMembersRequestsThatWaitForTheirEndsDoNotFillAStationsMemory`, which was expected to fail, and `TestHundredsOfMembersRequestsThatWaitDoNotFillAStationsMemory`.

**Cost.** A heavy upload waits a round trip, as the largest already did. Huge leaves are packed and sent in turn. A flood that keeps coming can have a slow boat's long message cut, which it sends again.

## Places for walks
Each member could run 64 walks of each of the two kinds, each with its packer's memory. It now has 8 places for each kind, and all share 24 more. A request waits for its place before it has taken any memory.
It is refused once none of its caller's has got a place for 2 s.

| 12 readers begin 64 walks over 40 leaves of 1 MB, and read nothing | Before | After |
|---|---|---|
| Of one kind | 2,696 MiB | 648 MiB |
| Of both kinds | 5,596 MiB | 860 MiB |

Those are a serving station's peaks, from one run each on a busy machine. An honest boat's 40 concurrent `get`s succeeded beside each.

**Cost.** One member runs at most 32 walks at once, and 8 while others hold the shared places.

**Tests.** `TestCrowd_AFewMembersDoNotRunHundredsOfRequests`, `TestCrowd_AMemberIsServedWhileAnotherHoldsTheSparePlaces`.

## Members' own places added up
That was K101. Without them, a few would shut out the rest. With 4 each and 60 shared, the peaks were 602 and 752 MiB,
but an honest boat refreshes 8 kept queries at once. `deliver` keeps its 64, as honest ones last long and parcels have their own bound.
Letting only eight huge nodes be read at a time was built and run. It made the 12 readers' peak 3,197 MiB: walks that waited for a place kept their memory, and were not cut, as they weren't writing. It was taken out.

Now each request of a caller but one also draws 4 MiB on [the peer's budget](../one-budget-of-memory.md), before it begins. And a heap
profile showed a second cause: leaves that packed to just under 512 KiB were still queued eight at a time. That bound is now 128 KiB.

| Readers begin 64 walks of each kind over 40 leaves of 1 MB, which pack to half, and read nothing | The station's peak, MiB | An honest boat's 40 `get`s, s |
|---|---|---|
| 12 readers, before | 1,624 | 34 |
| With the budget | 827, 687 | 3.9, 0.6 |
| With the lower bound too | 597, 604 | 0.5, 0.5 |
| The same with 30 readers | 603 | 0.6 |

Those are single runs, on a busy machine.

**Cost.** While the budget is spent and 32 such walks are running, a member runs one of each kind at a time, and its others may be told to
try again. That one is not counted, so that nobody can be shut out.

**Tests.** `TestCrowd_ManyMembersDoNotRunHundredsOfRequests`, which was expected to fail, and `TestABatchSenderQueuesOnlyOneLargeNode`.
