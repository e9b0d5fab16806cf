# A delete chose in a conflict of two fields

**Found by** the tests of [the rule for conflicts](../only-a-choice.md), before it was released.

**How it showed.** Two boats each set a name and a genus. `delete --taxon` of the shown side deleted the record. So it was with two positions and a triangle.

**Cause.** Unshown values were tried one at a time, so the record still matched by the shown side's other field.

**Fix.** All the unshown values of one origin are also tried together.

**Test.** `TestDeleteByFilterTriesEachSideWhole`.
