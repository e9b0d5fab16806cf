# An import between two deletes of its record was not undone

**Found by** the random histories of `test/editcheck`.

**How it showed.** A concurrent edit revived the record, with the values of the reverted import.

**Cause.** A record that was deleted both before the target and now passed for undone.

**Fix.** The revert brings the earlier values back under the tombstone, and leaves the marks as they are. That goes for a put too.

**Test.** `import_between_two_deletes` and `put_between_two_deletes` in `test/editcheck`.
