# A station in a cut-off site reached 1,131 MiB

**Found by** the run on 100 machines.

**How it showed.** A site was cut off for 50 s. One of its stations then had 220 walks open, 216 of them left open as slow, and 252 MB of
unread HTTP/2 data. After the heal it received 900 MB, and stored 170.

**Cause.** Each open walk may hold 8 MiB unread, and nothing bounded their sum. Two more causes are from reading. A station whose own core was full took
its sources for stalled, and asked the next holders too. And a slow walk that woke before its successor's first node went on beside that to the end.

**Fix.** A walk waits until the budget of memory has room for what it may bring (`job.roomFor`). Storing nodes doesn't count as a stall. A slow walk ends
once it and another have brought the same node (`rivals`). See [the rules](../busy-is-an-answer.md).

**Cost.** While the budget is spent, walks to stations that have just died hold their room until the connections are given up, and other large walks may wait for that.

**Test.** `TestBulkWalk_waitsForMemory`, `TestRivals_theSlowOneLoses`, `TestBulkWalk_waitsForOneBusyHolder` and
`TestAStationDoesNotBlameASourceForItsOwnDelay`. The whole case has never shown on one machine.
