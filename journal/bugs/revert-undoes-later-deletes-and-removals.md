# Revert undid later deletes and removals

**How it showed.** Each of these exited 0 and listed nothing. Found by the tester of edits.
- A record was deleted, made again and deleted again. Reverting the first delete brought it back.
- A field was unset, set by another member, and dropped by a put or import. Reverting the unset brought it back.
- Another member changed a value and wrote it back. After a slip and its revert, reverting the first write replaced that value.

The same tester found the opposite. Two imports were undone newest first, with a patch between that replaced the first revert's value. The second revert left a field as written since.

**Cause.** [The check](revert-undoes-a-later-write.md) went by the dots at the head. A put leaves none on a field that it removes, a revert's hides whose value it brought back, and a patch can replace the revert's. Tombstones were not checked.

**Fix.** The field, or the tombstone, is followed back through the record as each later commit found it (`atlas/trail.go`). Reverts and what they have undone are passed, and so are patches if the field has no value. Any other commit has written it since.

**Test.** `TestARevertLeavesWhatALaterCommitDeletedOrRemovedAgain`, `TestImportsAreUndoneInTurnAlthoughAPatchHasReplacedTheFirstRevert`.
With processes, 100 random chains of puts, patches, deletes and imports were undone newest first, on a station, in port and at sea. Each of the 305 reverts gave the record as it had been.

**Cost.** Only for records that were written since and look the same: each commit that is passed is read, and the records at its parent. Of five versions of 150,000 rows, undoing the last took as long as before. The fourth revert in turn took 11 s for 3.7 on a station, and 20 s for 8.7 on a boat.
If such a parent is collected or out of reach, or a field has over 200 commits to pass, it is left alone and listed. So is a field that a later put or import lacks too, and a record that was deleted twice in a row.
