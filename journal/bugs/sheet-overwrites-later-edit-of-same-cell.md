# A changed cell overwrote a later edit

**Found by** the tests of `d98252e2`, in the part "edits".

**How it showed.** A count of 777 was exported, corrected to 8 by another member, and typed as 9 in the sheet. If a sync came first, the 8 was gone with no conflict.

**Cause.** The patch was made on the head, and so replaced values that the sheet had never shown.

**Fix.** Such a patch has a scope: the origins that the export had, and the sheet's own earlier imports. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateMeetsLaterEdits` and `TestUpdateAgain`, in `internal/front/dwc`.
