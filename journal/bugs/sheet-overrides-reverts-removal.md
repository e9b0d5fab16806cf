# A sheet writes over a field that a revert has removed since the export

**Found by** the tests of the clients.

**How it showed.** The import announced a conflict, and there was none.

**Cause.** A revert's null has the origin of the old row, which the export had seen, so the scope replaced it. A test expected that.

**Fix.** A null that has come since is a later value, and is spared.

**Test.** `TestUpdateMeetsLaterEdits`.
