# `publish` goes ahead although generalized records become exact, after a slip in a protected record's name

**Found by** the list of known bugs.

**How it showed.** A slip in a skate's name published its haul's position.

**Cause.** That was only a warning, after the commit.

**Fix.** What would become exact is found from the public atlas's own records and history, and is refused until it is
accepted by name. That costs a reading of the public commits. See [failing closed](../failing-closed.md).

**Test.** `TestExposureIsRefusedOrTold`.
