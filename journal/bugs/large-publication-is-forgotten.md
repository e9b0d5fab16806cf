# A publication with many protected events is forgotten, so `review` starts from the wrong root

**Found by** the tests of limits.

**How it showed.** After publishing 240,000 protected sightings, `review` started from nothing.

**Cause.** The note was in one batch with a key for each occasion. That was too large, and the error was dropped.

**Fix.** The counts of guards are gone. The note is a set of keys, which only decides whether all must be read, and is left
out when it is large. A change to a protected haul now reads every record. See [failing closed](../failing-closed.md).

**Test.** `TestALargePublicationIsNotedAndWithdrawn`.
