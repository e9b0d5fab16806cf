# One search by a detailed polygon stopped the other members' counts

**Found by** the tests of limits.

**How it showed.** Beside a summary within an outline of 40,000 corners, another member's count of 0.2 s timed out after 15.

**Cause.** Each record took a pass over every edge, or two. And a segment kept one of the station's few workers to its end.

**Fix.** Both, as a comb of long edges or a very long list of conditions would still be costly.
- A ring has a tree of its edges' bounds. A stretch whose bounds miss the position is replaced by one straight edge, and the same
  test as before runs on the few dozen corners that are left. That takes 0.6 µs.
- A scan that has had its worker for 20 ms goes to the back of the queue, between two leaves. Scans that wait keep their buffers,
  so each draws 2 MiB on [the budget](../one-budget-of-memory.md).

**Tests.** `TestASlowQuestionLetsAnotherHaveItsWorker`, `TestAPointSeesFewCornersOfACoast`, `TestEnclosesAgreesWithAPassOverEveryEdge`.
