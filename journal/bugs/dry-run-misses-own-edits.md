# `sync --dry-run` was 100 kB short after the boat's own edits

**Found by** [the measurements of the dry run](../what-a-call-costs.md#the-dry-run).

**How it showed.** A boat kept a data set, and had edited 200 of its records. The dry run foretold 5 kB, and 64 came.

**Cause.** Own rows were reckoned at six bytes each. But for kept matches, a refresh fetches the list of their leaves again,
and all the nodes above those in each segment that has changed. One edit costs that as much as a thousand.

**Fix.** The dry run adds the size of that list, and of those nodes in each segment that has a pending row, as they are now.

| The boat's own, with a data set of 5,000 kept | Foretold before, kB | Now | Carried |
|---|---|---|---|
| 1 edit | 4 | 32 | 31 |
| 200 edits | 5 | 66 | 64 |
| 1,667 edits | 14 | 75 | 71 |
| 100 new rows | 4 | 65 | 63 |
| 10,000 new rows | 75 | 136 | 111 |
| 1,000 new rows, and 500 of another's | 41 | 103 | 100 |

**Cost.** The dry run reads those nodes from the boat's disk.

**Test.** `TestDryRun_WeighsTheBoatsOwnEditsOfKeptMatches`.
