# Large summaries at once took a serving boat past 700 MiB

**Found by** the tests of limits.

**How it showed.** Twelve clients asked one boat for a table of 600,000 records' hauls and species. It reached 1,600 MiB, and with 32 clients 5 GB.

**Cause.** Each request had a tally of its own, and nothing bounded their number. Only the stations' sifter did, by a lock of its own.

**Fix.** A tally measures itself as it grows, and waits for [the budget](../one-budget-of-memory.md). It keeps its hold until its last
line is written. The sifter's tallies do the same, and that lock is gone. The twelve now peak at 587 MiB, which is the collector's limit.

**Cost.** A client that stops reading a large answer keeps its memory, and others' large summaries may wait for that.

**Test.** `TestLargeSummariesTakeTurnsWhileMemoryIsSpent`.
