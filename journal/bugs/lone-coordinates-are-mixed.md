# Commits of one coordinate each merged to a position that nobody reported

**Found by** the list of known issues (K21).

**How it showed.** From 55, 3 one script set the latitude to 56 and another the longitude to 4. The record was at 56, 4.

**Cause.** Only `patch` and `update` added the other coordinate.

**Fix.** `atlas` adds it to every patch. A put or an import of one coordinate writes a null for the other. On a collected root, a patch whose other coordinate is no longer known is refused. See [exact edits](../exact-edits.md).

**Test.** `TestCommitsOfOneCoordinateEachAreAConflict`, `TestExactEdits`.
