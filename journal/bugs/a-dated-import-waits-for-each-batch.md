# At sea, an import of rows with dates in their ids waited for each 8 MB

**How it showed.** A log of 50 MB took 56 s with a `--timeout` of 5 s, where it had taken 8 s. Found by the tester of [the fix that caused it](old-ids-doubled-late-in-a-file.md).

**Cause.** Each batch's dry run waited for peers afresh.

**Fix.** Once a batch was out of reach, later ones leave peers next to no time. What is aboard is still checked.

**Test.** `TestLaterBatchesOfSuchRowsDoNotWaitForPeersAgain` in `internal/dwc`.

**Cost.** Each later batch still has the least that any wait gets. If a slow link comes back amid the file, the rest may be judged as at sea.
