# An undone put contests a row that was redone meanwhile

**Found by** seed 1739 of `test/editcheck`, which fails at 8c8afbac too.

**How it shows.** A row is taken back at sea, and later redone. Another member, who has seen only the undoing, puts that record and undoes the put. The row shows, with a `_deleted` conflict. Nothing is lost.

**Cause.** The put removes the mark that took the row back, and its revert writes that again, where the redo has not seen it.

**Open.** Two fixes were built in `undoing.deletion`. Each ends the false conflict, and lets an undone row come back in silence, which is worse.

| The put's revert | Stories of `TestUndo` that it broke |
|---|---|
| Leaves out the mark of a row that is gone | `put_over_a_row_that_was_undone_meanwhile` loses its conflict. In `revert_of_a_creation_after_another_was_undone` the row can't be redone |
| Writes that mark behind its own origin, so that it is idle while the row stands | `put_undone_apart_from_the_undoing_of_its_row` loses its conflict |

In that last story the row is restored by a member who never saw its undoing, so the conflict is true. Its state has the same sources as this bug's, but for their dots: the row, a live mark, the withdrawn mark
and the undone put. The put's revert has seen the same commits in both, so nothing that it writes can tell them apart. A redo would have to record which undoing it answers, which takes a change of format.

**Test.** The history `undone_put_beside_a_redo`.

**Since then** it has been fixed, by a change of format: [an edit names its row](../rows-that-hide.md).
