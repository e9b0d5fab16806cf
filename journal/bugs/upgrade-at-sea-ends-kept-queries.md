# After an upgrade at sea, a kept query exited 3 until port

**Found by** the test of this batch's fixes, on a folder that 8c1e1ecc had written. It was a regression of [rows at sea](../rows-at-sea.md).

**How it showed.** On the old build a boat imports rows into its kept box, corrects them and deletes one, all at sea. After the upgrade, the box's query
and its export waited 15 s and exited 3.

**Cause.** The old delete has no scope flag `04`, so the row would still show if the shore had a colleague's edit of that id. The new query
therefore needed a record that had never been aboard.

**Fix.** The upgrade notes the head's tips, under the key `inherited`. If one of those commits has deleted a row that a kept query would match, a read
asks a station for the record for a second, and otherwise takes the row as deleted. That is what the old build answered. No later delete is treated so.

| Other option | Why not |
|---|---|
| Keep refusing | Exact, but the boat has no kept query for the rest of its voyage |
| The upgrade commits the delete again, with the flag | It writes in the user's name, and a revert of the first delete would no longer bring the row back |
| Tell old deletes by their lack of flags | A new delete outside kept areas has none either, if its folder has no settled writer |
| Never ask a station | Wrong in port too, until the sync |

**Cost.** Such a query takes a second at sea, as before. The old fault stays for those deletes alone: if a colleague had edited the record, then at sea, or with a
station that is silent for a second, the query leaves out a row that the sync brings back with a `_deleted` conflict. Nothing aboard can tell.

**Tests.** `TestUpgradeAtSea_KeptQueriesStillWork`, and `TestKnownBugAnInheritedDeleteHidesAContestedRowAtSea` for what stays.
