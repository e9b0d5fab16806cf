# The same `keep` again stopped all reads at sea

**Found by** the tester of the core, with real processes.

**How it showed.** A boat kept a species in a box, and at sea patched a record of another species in that box. The same `keep` again exited 0. From then on every query, and `pending`, exited 3 until port. Nothing was lost.

**Cause.** `Keep` noted whichever index was now the smallest aboard. The patched record was found only through the index of before, and every read needs the records under all pending edits.

**Fix.** A `keep` that changes its index pins those records, as `release` does (`giveUpRanges`).

**Test.** `TestKeepingAgainInAnotherIndexLeavesPendingEditsReadable`, which fails without it. The tester's script passes.

**Cost.** Such a `keep` reads the pending edits once more, and holds up commits meanwhile. No format changes.
