# `publish` from a boat's old head brings deleted records back into the public atlas, and doesn't say that the head is stale

**Found by** the tests of publishing.

**How it showed.** A laptop that had not synced brought a deleted record into the public atlas.

**Cause.** Nothing compared the source with the last one.

**Fix.** Each public commit names its source's root. A head that lacks that, or would add a record that has since been
deleted, needs `--root`. See [failing closed](../failing-closed.md).

**Test.** `TestAnOldHeadNeedsARoot`.
