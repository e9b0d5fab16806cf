# A withheld month and day are published in the `eventDate` that the import made of them

**Found by** a reading of other projects' public reports.

**How it showed.** With month and day withheld, `eventDate` had them.

**Cause.** Only a position had a list of its other forms.

**Fix.** While a field is withheld, only listed terms of other subjects go out. Remarks and fields of one's own then stay out
until `public` names them. See [failing closed](../failing-closed.md).

**Test.** `TestFieldsAreLetOutByAList`.
