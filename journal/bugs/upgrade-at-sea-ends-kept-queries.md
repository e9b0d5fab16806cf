# After an upgrade at sea, a kept query exited 3 until port

**Found by** the test of this batch's fixes, on a folder that 8c1e1ecc had written. It was a regression of [rows at sea](../rows-at-sea.md).

**How it showed.** On the old build a boat imports rows into its kept box, corrects them and deletes one, all at sea. After the upgrade, the box's query
and its export waited 15 s and exited 3.

**Cause.** The old delete has no scope flag `04`, so the row would still show if the shore had a colleague's edit of that id. The new query
therefore needed a record that had never been aboard.

**Fix.** The upgrade commits what a new delete would have done. It writes each such row again, displaced, so that no record ashore can bring it into a kept area.
The delete's mark keeps its origin, so one revert of that delete still brings the row back. Queries have no special case.

| Other option | Why not |
|---|---|
| Keep refusing | Exact, but the boat has no kept query for the rest of its voyage |
| Note the old deletes, and take their rows as deleted | That was the first fix. If a colleague had edited the record, one root had two answers |
| Commit the delete again, with the flag | A revert of the first delete would no longer bring the row back |

**Cost.** Such a boat gets one commit that its user didn't ask for, and so a new head. If a full disk prevents it, those queries exit 3 until port.
It also covers a delete that came by a swap, and then conflicts with that boat's own revert.

**Tests.** `TestUpgradeAtSea_KeptQueriesStillWork`, `TestUpgradeAtSea_KeptQueriesAreAsAfterTheSync` and `TestUpgradeAtSea_TheDeleteIsUndoneByOneRevert`.
