# A correction that was made twice could not be undone

**Found by** the testing of the page.

**How it showed.** Two boats ran the same `update` or `delete`. Each revert left the records to the other commit.

**Cause.** A revert undid only fields that were exactly as its commit had left them.

**Fix.** It takes its own values from beside the other's, and what both had replaced counts once both are undone. See [exact edits](../exact-edits.md).

**Test.** `TestUndoBothOfTwoCommits`.
