# A rescuer that had swapped with the revoked boat copied commits that had settled

**Found by** a tester of the fixes to rescues, one of which had caused it.

**How it showed.** Before any sync, a boat committed the edits that it held of a revoked one. Deleted records and reverted values came back, with false conflicts.

**Cause.** A rescue takes in the newest root only if that bears on it. `recovery.Bears` judged by the head, which had those commits as pending. The replay then set them aside, and found them nowhere.

**Fix.** The root always bears on a replay that sets commits aside. That also keeps in the head a record whose commit is passed over as settled.

**Test.** `TestRescue_ByAHolderThatHasNotSyncedCopiesNothingSettled`.
