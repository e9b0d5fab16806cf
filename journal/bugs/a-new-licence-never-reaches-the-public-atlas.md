# A changed licence never reaches the public atlas if a second peer publishes, or the public folder is restored

**Found by** the tests of publishing.

**How it showed.** A corrected licence never arrived if another peer published, or the public folder was restored.

**Cause.** New credits were found by a diff from the root in one peer's note.

**Fix.** The public atlas gives each record's credit with its fields, and both are compared. See [failing
closed](../failing-closed.md).

**Test.** `TestASecondPublisherGoesByThePublicAtlas`.
