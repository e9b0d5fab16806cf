# After a restore, a revoked boat's rescue left out what it had synced

**Found by** the tests of the operator's tools, at `8c1e1ecc`.

**How it showed.** The stations were restored from before a revocation. The boat's `pending --edits` printed nothing, with exit 0, though two of its commits were now nowhere else.

**Cause.** Settled commits were printed only if a call had noted the base as lost, and a revoked peer can make no call.

**Fix.** A peer that is shut out prints all its own commits, and `commit` passes over those that have settled: see [the design](../rescue-without-a-call.md).

**Test.** `TestRestore_ofBeforeARevocationLosesNoSyncedCommit`, `TestRescue_OfABoatWhoseCommitsHaveAllSettled`.
