# An import was refused for the row of a deleted record

Covers `import-refused-for-a-deleted-record`.

**How it showed.** A member put an imported record without a field, and it was then deleted. A corrected file was refused with the advice to patch that field, and `patch` said that there was no such record.
`d609c87` had imported the file.

**Cause.** The refusal that keeps [a removed field from coming back](removed-field-comes-back.md) also looked at the fields under a tombstone. A first fix changed only its advice.

**Fix.** The row is imported. The refusal is for a removal that would leave no conflict. A delete has removed every field, that one too, and it does leave one: `_deleted` lets a person choose between no record
and the row. An import at sea already did the same.

**Test.** `TestACorrectedRowIsInConflictWithTheDeleteOfAReplacedRecord`, in place of the test of the advice.

**Cost.** None.
