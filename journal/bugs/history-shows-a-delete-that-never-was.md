# `history` showed a delete that never was

**Found by** the testing of edits and merging.

**How it showed.** One of two imports of an id was reverted. `history` and `pending` gave a delete, though the other row showed.

**Cause.** The edit was applied to an empty record, without its scope.

**Fix.** A revert whose effect depends on other commits' values is now read at its own root (`Change.Shown`), which costs two lookups. If
that root is collected or out of reach, the entry has `withdrawn`.

**Test.** `TestHistory_ShowsARevertAsItsRootDoes`.
