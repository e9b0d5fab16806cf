# No call settled while the only other station filled over a thin link

**Found by** the tests of [second opinions](../second-opinions.md), which had caused it.

**How it showed.** A second station joined over 1 Mbit/s. A `sync` of one edit at the first then exited 3, for minutes.

**Cause.** To confirm a job, that station fetched the old segments whole, behind its own copies. It gave up after a second or two, which counted as a refusal, and the epoch failed.

**Fix.** For up to 4,096 rows it fetches only the nodes that they touch, and doesn't count the new segment as its copy. It goes on trying, and says that it is behind.
If nobody else can confirm, the owner waits 5 s and twice its own time, and then goes on unconfirmed. For the next 30 s it waits only a second.

| With the filling station; s | 1 edit | 100 | 1 |
|---|---|---|---|
| Before | Exit 3 | | |
| After | 0.2, confirmed | 6.8 | 1.9 |

Of three stations, with one killed and one 60,000 edits behind on that link, five calls of 1 to 1,000 edits took 2 to 16 s. Without second opinions they had taken 0.1 to 9.

**Cost.** A faulty machine is unchecked for as long as that lasts. The log says so for each job.

**The same mistake elsewhere.** A station that reached no other could not make lost segments again, as it wanted those confirmed too. They need not be, as their root has its hashes already.

**Tests.** `TestCallsSettleWhileTheSecondStationFills`, and three cases of `TestAgreed`. Since [two sides](../two-sides.md), a station that can get no segment at all does hold up such calls.
