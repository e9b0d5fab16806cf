# Generalized records become exact without the warning, under the same public ids, if a withheld field has had those hashed

**Found by** the tests of publishing.

**How it showed.** With `eventID` withheld, a renamed skate became exact under the same public id.

**Cause.** Only a change from the hashed id to the real one was looked for.

**Fix.** What would become exact is found from the public atlas's own records and history, and is refused until it is
accepted by name. That costs a reading of the public commits. See [failing closed](../failing-closed.md).

**Test.** `TestExposureIsRefusedOrTold`.
