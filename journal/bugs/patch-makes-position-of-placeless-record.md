# A patch of a record with no position made one that nobody reported

**Found by** the testing of edits.

**How it showed.** A lone latitude merged with another member's longitude.

**Cause.** The other coordinate was added only if the record had one.

**Fix.** Otherwise its null is. See [exact edits](../exact-edits.md).

**Test.** `lone_coordinates_of_a_placeless_record` in `test/editcheck`.
