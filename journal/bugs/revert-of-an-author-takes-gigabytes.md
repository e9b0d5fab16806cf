# `revert --author` took gigabytes

**Found by** the testing of limits.

**How it showed.** Sixteen updates of 16,000 records, with a sync after each, took a peer past 900 MiB.

**Cause.** The states of a batch of records around every span were held until the batch was decided.

**Fix.** [One command is undone at a time](../reverts-in-turn.md), and what the next needs goes to scratch files beyond 32 MiB. That takes
scratch space: about the size of the records for each command that edits them.

**Test.** `TestRunAll_OfLargeRecords` takes that path. No test measures the memory.
