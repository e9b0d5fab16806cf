# `history` showed a revert as removing a value that stayed

**Found by** the recorded check.

**How it showed.** One of two conflicting patches was reverted. `history` gave an unset, though the other value showed.

**Cause.** That of [the delete that never was](history-shows-a-delete-that-never-was.md).

**Fix.** A revert whose effect depends on other commits' values is now read at its own root (`Change.Shown`), which costs two lookups. If
that root is collected or out of reach, the entry has `withdrawn`.

**Test.** `TestHistory_ShowsARevertAsItsRootDoes`.
