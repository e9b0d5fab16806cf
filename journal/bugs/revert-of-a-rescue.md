# A revert of a rescue undid its last commit, or another's

**Found by** the tests of `d98252e2`, in the part named *edits*.

**How it showed.** `revert` of the printed root left all but the last copy. After a repeated rescue it undid the rescuer's own last put.

**Cause.** A rescue printed its last copy's root, or else the head's.

**Fix.** A rescue has a root of its own, and `revert` undoes all that it added. See [the design](../revocation.md).

**Test.** `TestRescue_IsUndoneByOneRevert`.
