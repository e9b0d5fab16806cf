# A serving peer went on calling its root lost

Found by the tester of [the fix before](restore-strands-readers.md#two-gaps).

**How it showed.** After a full restore, another boat brought the lost commits back, and the same root was settled again. A serving peer's automatic syncs succeeded, but its `status` kept `base_lost`.

**Cause.** Only the notice of a hand-over cleared the note, and an automatic call that brings nothing gets its root without one.

**Fix.** Any call that gets a root clears it.

**Test.** `TestAnAutomaticSyncFindsThatALostRootIsBack`.

**Cost.** None.
