# A withheld depth, elevation or name is published in its Darwin Core `verbatim…` term

**Found by** the tests of libraries and standards.

**How it showed.** With both depths withheld, `verbatimDepth` had them.

**Cause.** Other forms were guessed by putting `verbatim` before the name.

**Fix.** While a field is withheld, only listed terms of other subjects go out. Remarks and fields of one's own then stay out
until `public` names them. See [failing closed](../failing-closed.md).

**Test.** `TestFieldsAreLetOutByAList`.
