# A job marked all its segments in one batch of the store

**Found by** reading the stations' batches for any that grows with its input. No fleet has shown it.

**How it shows.** With over 800,000 segments, marking them failed with "a batch … is larger than the limit", and so would the job. That takes few stations and very small segments.

**Cause.** `MarkWhole` made one batch, where `Unmark` made many.

**Fix.** It applies 4,096 marks at a time, and syncs once. Marks don't depend on each other, so a crash between two batches only leaves some segments unmarked.

**Test.** `TestMarkWhole_TakesMoreThanABatchHolds`.
