# `review` blamed the patch that had beaten a delete

**Found by** the test of the clients.

**How it showed.** One member added a record that lacked a required field. A second deleted it while a third patched it, and `review` said that the
third had added it, and made the breach.

**Cause.** Edits are replayed in the log's order, so that patch was the last to make the record live.

**Fix.** A patch gives the record back to whoever added it, as a revert does. It costs nothing.

The test of the page found the same after a revert: a record that stayed for the sake of a correction counted as added by the corrector,
as the undone put was left out of the replay.

**Test.** `TestReviewCountsARecordThatAPatchHasSavedForWhoeverAddedIt`, `TestReviewCountsARecordThatARevertHasLeftForWhoeverAddedIt`.
