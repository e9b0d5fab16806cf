# Rescuing an earlier version's put adds conflicts

**Found by** the tests of exact edits across an upgrade.

**How it showed.** Two boats of folder 7 put one record, and only one had `y`. After the upgrade the other's commits were rescued, and `y` was in conflict with null. The original put makes no such conflict.

**Cause.** Every copy is exact, and that one flag means both that it stays kin to its original and that its put omits. See [exact edits](../exact-edits.md).

**Still open.** Nothing is lost: the conflict is listed, and is the one that the same put would make today. A fix takes a second flag in the header, and in the file of `pending --edits`.
To leave such copies inexact instead would bring back the doubled values of a rescue whose original arrives. No fix has been tried.

**Test.** `TestKnownBugRescuingAnEarlierVersionsPutAddsAConflict`.
