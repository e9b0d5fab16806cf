# A cancelled Pending dropped its authors

**Found by** power cuts and clocks.

**How it showed.** In Go, `Pending` returned nil after its context was cancelled, with lines that named no member.

**Cause.** Its lookups take any failure for being out of reach.

**Fix.** It looks at the context after them, before each line.

**Test.** `TestPending_failsOnceItIsCancelled`.
