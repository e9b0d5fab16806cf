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

## Still open
Nothing bounds the walks that run for all members together, and each has its packer's memory (`TestKnownBugAFewMembersRunHundredsOfRequestsAtOnce`).
Letting only eight huge nodes be read at a time was built and run. It made the 12 readers' peak 3,197 MiB: walks that waited for a place kept their memory, and were not cut, as they weren't writing. It was taken out.
