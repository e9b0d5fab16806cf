# A withheld position is published as `source.decimalLatitude`, a field that the import made

**Found by** a reading of other projects' public reports.

**How it showed.** A withheld position stayed in `source.decimalLatitude`.

**Cause.** That prefix was not among those that were dropped.

**Fix.** While a field is withheld, only listed terms of other subjects go out. Remarks and fields of one's own then stay out
until `public` names them. See [failing closed](../failing-closed.md).

**Test.** `TestFieldsAreLetOutByAList`.
