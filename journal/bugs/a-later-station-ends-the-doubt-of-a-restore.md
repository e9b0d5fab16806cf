# A station that joined after the backup ended the doubt of a restore

Found by the test of the shore.

**How it showed.** Three stations were restored. A fourth, which had missed the last fresh root, was started, and an old root was fresh.

**Cause.** A past of the latest term without the doubt passed for one that had accepted the loss. Restored stations count terms on from their backup.

**Fix.** A lost disk is [a fact about that station](../one-gate.md#how-a-doubt-ends). It ends by a cover of witnesses that have kept theirs, or by an operator's word that names it.

**Cost.** Two more fields in the past.

**Test.** `TestEveryHistory`, and a scenario in `losses`.
