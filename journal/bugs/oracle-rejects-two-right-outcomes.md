# The oracle rejected two right outcomes

**Found by** its random histories, with the seeds 202 and 239.

**How it showed.** In 202, `resolve` was refused. In 239, a revert left no record, although another member had imported one.

**Cause.** The oracle was wrong both times. After a choice, `resolve` refuses a new conflict in that field until it has been listed, so that a retry replaces nothing unseen, and the oracle never listed any. In 239 the other member had also deleted its row, which showed only because the reverted put beat that delete.

**Fix.** The oracle lists a record's conflicts before it resolves that record again, and still allows no refusal. It lets a revert leave no record only if there was none before its target, and the other commits alone leave none. Seed 2066 later showed that the model's revert overlooked the nulls of an undone row under a tombstone, and so wrote a field again that had not changed.

**Test.** The sequences `second_conflict_in_a_field_that_was_resolved` and `undoing_a_put_lets_anothers_delete_of_its_own_row_stand`.
