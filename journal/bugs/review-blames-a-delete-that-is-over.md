# `review` counted a missing field for the member whose delete was over

**Found by** the tester of the shore under faults, in a recorded run.

**How it showed.** Skua deleted a record, and Tern put it again without a field, or removed that field by a patch beside the delete. Skua had "1 changed", and the breach if the field
was required. Tern had neither. It was so in 2 of that run's 256 hand-ins that could be checked. The judge's other complaints were of
[its old rule](review-counts-an-undone-change.md), by which a record counted for all who had edited it.

**Cause.** A delete was taken to write a null in each field, so a later write that left one out changed nothing.

**Fix.** A delete writes only that the record is gone. Whoever next writes or removes a field that it had is the author of that.

**Test.** `TestReviewCountsNothingForADeleteOfARecordThatIsBack`.
