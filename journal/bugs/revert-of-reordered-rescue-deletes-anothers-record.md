# The revert of a rescue that had been committed again deleted another member's record

**Found by** the test of this batch's fixes. It came with second copies.

**How it showed.** y puts a record and x replaces it. After a restore x is rescued, then y, and then x again, to put the two in order. A revert of x's
first rescue said "Reverted 1 record", and y's record was gone, with no conflict. Neither a revert of the second nor y's file brought it back.

**Cause.** The two copies are one value, but only the second had replaced y's. The revert of the first saw no record before it, and no edit since.

**Fix.** Where a later copy of its target stands, a revert reads the record at that copy's parent (`revert/recopied.go`). If the copy has replaced values that the
target's root had not seen, the record is left alone and listed. Reverting the second rescue and then the first gives y's record. Bringing the values back in one
revert was not built: the second copy's parent may hold other commits of the first rescue, so it is not the record "before".

**Cost.** One more read for each such record, and none if the later copy has seen nothing new.

**What is left.** A record that y made and x only deleted loses no value, so the first revert doesn't list it. It stays deleted until the second is reverted, and then has a
`_deleted` conflict. Crowded records are not checked.

**Test.** `TestRevert_LeavesWhatASecondCopyHasReplaced`. Puts, patches and deletes were also tried on the binary, in both orders, which ended alike.
