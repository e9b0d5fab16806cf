# A withheld weight is published as `organismQuantity`

**Found by** the trial of the fixes to publishing.

**How it showed.** A withheld weight was published as `organismQuantity`.

**Cause.** The values of withheld measurements were not looked for elsewhere.

**Fix.** They are, and a quantity of that type goes too.

**Test.** `TestFieldsAreLetOutByAList`.
