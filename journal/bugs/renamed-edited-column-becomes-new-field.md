# A renamed column that was mostly edited became a new field

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** Edits under `wetweight` left `wetWeight` as it was.

**Cause.** Half of such a column's cells had to agree with the field.

**Fix.** A heading that differs only in case, by underscores or by garbling needs no such evidence.

**Test.** `TestARenamedColumnThatIsEditedThroughout`, in `internal/front/dwc`.
