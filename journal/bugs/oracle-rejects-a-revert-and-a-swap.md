# The oracle rejected a right revert and a right swap

**Found by** new seeds of the oracle of edits. Both also fail at 8c1e1ecc, and in both the oracle was wrong.

| Seed | History | Cause | Fix |
|---|---|---|---|
| 4002 | A boat imports over a put that the station has meanwhile reverted, and then reverts its import. No record is left | `CheckRevert` wanted the undone put back | A revert may end a record that would not exist without its target. It must still undo no rival's edit |
| 4114 | A boat gives up a damaged commit, and still carries another's that builds on it. A swap hands that to a boat that has the first | The oracle had dropped the carried commit from what the boat has aboard | A head may take whatever either boat carried before the swap |

**Tests.** `TestSequences`: `undoing_a_row_whose_record_was_undone_meanwhile` and `a_swap_passes_on_a_commit_whose_parent_was_given_up`.
