# What programs make of `5 PM`, `1 1/2`, `T24:00` and `[true]` is written, as is their spelling of a new `F`, `50%` or code

**Found by** the tests of the fixes and of the clients.

**How it showed.** They were leads. A new `F` became `FALSE` by way of R, `50%` became `0.5`, and a code that was edited in JSON became a number.

**Cause.** The first four were not known as respellings. The others were known only in untouched cells.

**Fix.** They are known. An edited cell is read back only by [what its column's untouched cells show](../sheets-three-ways.md#how-an-edit-is-read).

**Test.** `TestUpdateColumn/odd_respellings`, `TestUpdateColumn/lists_of_GDAL` and `TestCodesThatAProgramHasMadeNumbersInJSON`.
