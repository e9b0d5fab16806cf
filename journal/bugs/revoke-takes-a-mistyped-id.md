# `revoke` of a mistyped id exited 0

Found by the check of the known list.

**How it showed.** With one digit wrong, `revoke` printed "Revoked", and the stolen boat went on reading and writing.

**Cause.** The id was [not looked up](three-slips-of-the-operators-commands.md#left-as-it-is), as a member may be unknown to the stations in reach. That is so only while most witnesses are away.

**Fix.** An id that this peer doesn't know is looked up at the witnesses, and refused if they don't know it either. If too few answer it is revoked all the same, with exit 3.

**Cost.** One more question for a member that has never called here. One that has never joined or called is revoked by its name or token, and no longer by its id.

**Test.** `TestRevoke_OfAnIDThatNobodyHas`.
