# An embargo misses ids that start with `NAME:` if NAME has a colon, as a URN or an address does

**Found by** the tests of publishing.

**How it showed.** `urn:catalog:Skua:2` was published under a rule for `urn:catalog:Skua`.

**Cause.** Only the part before the first colon was tried.

**Fix.** Each colon is. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeOfTheDatasetIsWithheld`.
