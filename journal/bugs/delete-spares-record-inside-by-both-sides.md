# A delete spared a record that matched by both sides

**Found by** the tests of [the rule for conflicts](../only-a-choice.md), before it was released.

**How it showed.** Both of its positions lay in a diagonal strip, and it stayed.

**Cause.** Each coordinate was also tried alone, at a position that nobody had reported.

**Fix.** A position is tried only whole.

**Test.** `TestDeleteByFilterTriesOnlyReportedPositions`.
