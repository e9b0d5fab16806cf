# Two boats that had patched each other's records could not take the way back

**Found by** the attack on [rescues without a call](../rescue-without-a-call.md).

**How it showed.** Each `sync` exited 1, and said to let the other boat go first.

**Cause.** One patch with no record refused the whole replay.

**Fix.** The way back holds such patches back, says so among the folder's losses, and commits them once their records are ashore.
A rescue by hand still refuses, as nothing would remember them. Its error now says how to get round that.

**Test.** `TestRevoke_TwoBoatsThatEditedEachOthersRecordsComeBack`.
