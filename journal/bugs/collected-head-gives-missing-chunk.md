# On a collected head, writes and `keep` exited 3 for a missing chunk

**Found by** the testing of edits.

**How it showed.** A boat came back after the retention period. `keep`, `update`, `patch` and `delete` each failed as if trying again would help, where a query said "collected".

**Cause.** Only reads asked the stations why their root was missing.

**Fix.** Those commands and `revert` ask too, exit 1, and say to sync.

**Test.** `TestCollectedHead_CommandsSayToSync`
