# A withheld value is published word for word within another term of the same record

**Found by** the trial of the fixes to publishing.

**How it showed.** With `sex` withheld, `lifeStage` said `adult female`.

**Cause.** Some kinds of term were only compared whole with the withheld values.

**Fix.** All but figures are searched for them.

**Test.** `TestFieldsAreLetOutByAList`.
