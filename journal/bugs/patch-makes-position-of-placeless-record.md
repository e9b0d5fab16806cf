# A patch made a position for a record that had none

**Found by** the tests of edits.

**How it showed.** One member set only the latitude, and another a whole position. The record showed a mixture.

**Cause.** The other coordinate was added only if the record had one.

**Fix.** A missing coordinate is written as null. See [exact edits](../exact-edits.md).

**Test.** `TestListedHistories/lone_coordinates_of_a_placeless_record`.
