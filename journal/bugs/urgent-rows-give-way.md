# Rows for urgent jobs gave way to urgent jobs

**Found by** the review of the design.

**How it showed.** By reading only.

**Cause.** A station served and took in all rows as large work. While it built an urgent job, each block for another urgent job paused for up to 50 ms.

**Fix.** A pull says whether its job gives way. If not, its steps go first at both ends (`task.First`).

**Test.** `TestScheduler_StepsGoByRank`.
