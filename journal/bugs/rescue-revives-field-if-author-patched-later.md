# A correction stayed a conflict if the record's author had patched it later

**Found by** the attack on [rescues without a call](../rescue-without-a-call.md).

**How it showed.** A removed field was back, as a conflict that no call ended.

**Cause.** A copy was made again only if no edit had seen it, and the author's patch arrives together with what the copy had missed.

**Fix.** Only a revert now stands in the way: one that has left a source in the record, or has left a copy undone.

**Test.** `TestRevoke_TwoBoatsThatEditedEachOthersRecordsComeBack`.
