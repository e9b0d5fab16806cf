# An embargo misses records that were imported under a name of over 112 bytes

**Found by** the tests of publishing.

**How it showed.** Rows that were imported under a name of over 112 bytes were published.

**Cause.** The commit's header has the name cut short.

**Fix.** A name that is cut short matches every rule that starts with it. See [failing closed](../failing-closed.md).

**Test.** `TestWhatMayBeOfTheDatasetIsWithheld`.
