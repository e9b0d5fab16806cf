# A station's own note renewed the timeout of `history`

**Found by** [the work on the index of ids](../history-by-index.md#what-went-wrong).

**How it showed.** On a station that was cut off, `history` ended 2 s late once old roots were collected.

**Cause.** By the code, it waited 2 s for a parent, read in its own store that this was collected, and took that for
news.

**Fix.** Only another station's word counts.

**Test.** None. The late exit was not reproduced, so this is not proved to be its cause.
It was tried again on six stations, all cut off, with a record of three edits whose old roots were collected. Each `history` ended
within 5 ms of its 8 s or sooner, also with the fix taken out. So that makes no test of it.
