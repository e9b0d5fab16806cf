# `repair --back-to` dropped a station's own commit without `--drop-pending`

**Found by** the tests of operations.

**How it showed.** A commit was pending in a backup. `pending --edits` asked for the stations to be started, where it settled on the later root. The file was then empty, and `--back-to` passed with no flag.

**Cause.** Only pending commits were guarded. Boats bring their settled ones again, but nobody brings a station's.

**Fix.** `pending --edits` [needs no station](revoked-station-cannot-be-rescued.md). And `GoBack` looks for the station's own commits in the roots that it forgets. If they build only on the root and on each other, they become pending again.
Otherwise it refuses, and notes the head's base as lost, by which `pending --edits` takes them in as it does a stranded boat's. To make copies of them at once was the other option, but a patch may be of a record that is gone with another's commit, and only the operator can decide that.

**Cost.** To undo a station's own work by going back now takes `--drop-pending`.

**Surplus copies.** A station may have dropped its own run, once its custodians had it. The refusal then says that some must be made again. At first only its last writer was recognized, so it now notes each writer of its own as it drops a run (`TestGoBack_tellsOfOwnCommitsThatWereDroppedAsSurplus`).

**Tests.** `TestGoBack_keepsOwnCommitsThatStandOnTheRoot` and `TestGoBack_hasOwnCommitsOnALaterRootSavedFirst` in `test/e2e/restore`.
