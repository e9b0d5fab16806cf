# Undoing a rescue undid the current member's work, and kept the revoked one's

**Found by** the tests of operations.

**How it showed.** Tern had Skua's commits, and had not heard of Skua's revocation. Tern's file was rescued, and that reverted. Tern's record went, unlisted, and Skua's stayed as `_carried`.

**Cause.** Such a file takes its own member for the rescued one. The rescuer could only strike names from its list of current members, and didn't ask the stations if the file had one.

**Fix.** The rescuer of any file of several authors asks. If one that is listed as current is revoked, all that are not revoked count as current, as they would if the folder had known.

**Cost.** One more call for such a file. A rescue that is committed before the revocation is still taken to be for the folder's own member.

**Test.** `TestRescue_FromAFolderThatHasNotHeardOfTheRevocation`.
