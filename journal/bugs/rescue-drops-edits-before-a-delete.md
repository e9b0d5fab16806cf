# A rescue dropped the edits before a delete

**How it showed.** A revoked boat had corrected a record and then deleted it, and the shore had edited it meanwhile. After the rescue it was back with its old values. A sync would have kept the corrections.
Found by the recorder of the promises (80), in 4 of 40 random rescues.

**Cause.** A tombstone keeps its values. But in one commit a delete takes the place of the lines before it, and a deleted record's other sides were not listed at all.

**Fix.** `pending --edits` lists those edits, and marks the delete with `"after"`. `commit` makes it on top of the plain lines and the lower sides.

**Test.** `TestARescueKeepsTheEditsBeforeADelete`. The same 40 random rescues now agree with a merge.

**Cost.** Older builds refuse the new key. Such a rescue is several commits, so `revert` refuses the root that it prints; its commits are in the log.

A deleted record that is crowded and also has over 16 MiB of pending edits [needed another fix](a-rescue-drops-a-crowded-tombstones-values.md).

## Replaced by replay
Repair and rescue [copy commits one for one](../replay.md), so the mechanisms above are gone: nothing is set aside, reconciled or listed by sides. That page lists the tests.
