# A dry run hid that the head was collected

**Found by** recorded check.

**How it showed.** `query --dry-run` exited 3 with every station up, where the query says to sync.

**Cause.** `Measure` did not ask why it had failed.

**Fix.** It asks, as `Keep` does. It still waits out its timeout first.

**Test.** `TestMeasure_saysThatTheHeadWasCollected`.
