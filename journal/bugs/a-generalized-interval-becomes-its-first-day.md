# `publish` turns a generalized record's interval or week into one exact day

**Found by** the tests of libraries and standards.

**How it showed.** `2007-11-13/15` was published as `2007-11-13`, and a week as its Monday.

**Cause.** Any date but a few forms was replaced by its first instant in UTC.

**Fix.** The date stays as it was written, less the time at either end. See [failing closed](../failing-closed.md).

**Test.** `TestAGeneralizedRecordKeepsOnlyPlainValues`.
