# Restored stations collected a root that a boat had tagged

Found by the test of the shore, and that of the operator's tools.

**How it showed.** After a restore of all, they collected a root that was tagged since the backup, before the boat had called.

**Cause.** As [after a retirement](a-tagged-root-is-collected-after-a-retirement.md).

**Fix.** [One gate](../one-gate.md) for all kinds of fact.

**Cost.** No disk is freed until `repair --accept-loss`.

**Test.** `TestDoubt_OfARestoreStopsCollection`.
