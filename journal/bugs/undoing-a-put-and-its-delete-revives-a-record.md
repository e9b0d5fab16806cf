# Undoing a put and then its delete revived a record that had been deleted before both

**Found by** the oracle of edits, seed 40048.

**How it showed.** A record was deleted, put again and deleted again. After reverts of that put and then of the second delete, the first record was back, with no conflict.

**Cause.** The put's revert brought the old values back under the tombstone, but not the mark of their own delete.

**Fix.** It brings that back too.

**Test.** `earlier_delete_outlasts_the_undoing_of_a_put_and_its_delete` in `test/oracle`.
