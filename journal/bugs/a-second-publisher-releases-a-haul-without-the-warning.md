# A second publisher makes generalized records exact without the warning

**Found by** the tests of publishing.

**How it showed.** After a skate was deleted, another peer published its haul exact, with no word.

**Cause.** Only the publisher's own notes said what had been generalized.

**Fix.** What would become exact is found from the public atlas's own records and history, and is refused until it is
accepted by name. That costs a reading of the public commits. See [failing closed](../failing-closed.md).

**Test.** `TestASecondPublisherGoesByThePublicAtlas`.
