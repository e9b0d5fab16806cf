# After a short silence, revert undid the commit before an import that wrote nothing

**How it showed.** The stations were paused, cut off or restarted for the first seconds of a boat's `revert ROOT --timeout 60s`. It exited 0 and undid another member's commit, although every witness knew that [an import which wrote nothing](revert-undoes-another-commit.md) had returned that root. Found by the tester of the shore.

**Cause.** After a quarter of the timeout, or 5 s, the boat took itself to be at sea and asked no witness. It then went on online, and read the records from the stations once they were back.

**Fix.** It tries for a station for the whole timeout. If none answers, the revert goes on offline.

**Test.** `TestARevertThatTakesItselfToBeAtSeaReadsNothingFromTheShore`. With processes, each of the three faults now ends in exit 2 as soon as it is over.

**Cost.** At sea, undoing another member's commit with `--timeout` first waits that long. Without one, or with `--anyway`, it doesn't.
