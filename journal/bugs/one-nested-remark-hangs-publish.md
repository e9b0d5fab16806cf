# One boat's record with nested brackets in a remark keeps every `publish` busy for many minutes, and the station goes on after the command has gone

**Found by** the tests of libraries and standards.

**How it showed.** One text of 500,000 nested brackets kept `publish` busy for minutes.

**Cause.** JSON within a string was walked by recursion, with no bound.

**Fix.** Text that is too deep is no JSON, and goes whole if it names a withheld field. See [failing
closed](../failing-closed.md).

**Test.** `TestFieldsAreLetOutByAList`.
