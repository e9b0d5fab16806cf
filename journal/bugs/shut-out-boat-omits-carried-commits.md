# A shut-out boat's rescue left out what it had brought ashore for another

**Found by** the attack on [rescues without a call](../rescue-without-a-call.md).

**How it showed.** After a restore, the record of a boat that had sunk was in no file.

**Cause.** Only the member's own settled commits were printed.

**Fix.** A boat prints those of all current members that it has aboard.

**Test.** `TestRescue_OfWhatAShutOutBoatHadCarried`.
