# A rule for `Dipturus, Squatina` protects only the first, in silence

**Found by** the tests of libraries and standards.

**How it showed.** `taxon: Dipturus, Squatina` protected only the first.

**Cause.** The second was dropped as an author.

**Fix.** Rules of which a part would go unread are refused, when they are committed and when they are published under. See
[failing closed](../failing-closed.md).

**Test.** `TestRulesAreReadAsTyped`.
