# A record that was restored beside the undoing of its import had only its id

**Found by** the testing of these fixes, before they were released.

**How it showed.** No conflict was listed either.

**Cause.** An undone row counted only if some edit had answered a field of it.

**Fix.** That now only ranks the undone rows, and the likeliest counts. See [exact edits](../exact-edits.md).

**Test.** `TestUndo/creation_beside_a_delete_that_was_undone`.
