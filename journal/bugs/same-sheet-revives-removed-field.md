# The same sheet brought a removed field back

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** A cell was filled in and imported, the field was unset, and the sheet was imported again.

**Cause.** Absent at both roots was taken for no later edit.

**Fix.** After the sheet's own write, another's null or put is a later edit. A revert is not.

**Test.** `TestUpdateAgain/filled_in`, in `internal/front/dwc`.
