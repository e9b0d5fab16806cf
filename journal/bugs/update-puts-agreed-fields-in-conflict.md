# An update put undisputed fields in conflict

**Found by** the tests of [the rule for conflicts](../only-a-choice.md), before it was released.

**How it showed.** With a conflict only in `x`, `update x=3 y=3 z=3` made new ones in `y` and `z`.

**Cause.** To spare one value, the patch left out its whole origin.

**Fix.** A scope lists spared values by origin and field.

**Test.** `TestUpdateOfSeveralFieldsLeavesOnlyTheDisputedOneInConflict`.
