# `publish` fails for good once it must withdraw about 160,000 records, which stay public

**Found by** the tests of limits.

**How it showed.** Withdrawing 200,000 records failed at every try.

**Cause.** Their former places were noted in one batch, which was too large.

**Fix.** Former places are read from the public history, and nothing is saved before the commit. See [failing
closed](../failing-closed.md).

**Test.** `TestALargePublicationIsNotedAndWithdrawn`.
