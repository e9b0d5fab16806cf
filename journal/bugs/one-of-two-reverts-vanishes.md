# A patch that had seen one of two reverts ended the removal of the other

**Found by** the random histories of `test/editcheck`.

**How it showed.** Two members reverted one put, which had added a field. One then set that field, with no conflict.

**Cause.** The removal was only the omission of the stamp that came back. Both reverts restore a stamp of one origin, and a field that is answered in either is answered in both.

**Fix.** A revert always writes a null for each field that it removes. That costs about 20 bytes in such a record, and 2 for each Darwin Core field.

**Test.** `patch_beside_one_of_two_reverts` in `test/editcheck`.
