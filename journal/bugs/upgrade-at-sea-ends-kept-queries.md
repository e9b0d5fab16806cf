# After an upgrade at sea, a kept query exited 3 until port

**Found by** the test of this batch's fixes, on a folder that 8c1e1ecc had written. It was a regression of [rows at sea](../rows-at-sea.md).

**How it showed.** On the old build a boat imports rows into its kept box, corrects them and deletes one, all at sea. After the upgrade, the box's query
and its export waited 15 s and exited 3.

**Cause.** The old delete has no scope flag `04`, so the row would still show if the shore had a colleague's edit of that id. The new query
therefore needed a record that had never been aboard.

**Open.** Two fixes were built, and each was worse than the refusal. Only a folder of version 8 has such a delete.

| Fix | Why it was taken out |
|---|---|
| Note the old deletes at the upgrade, and take their rows as deleted | If a colleague had edited the record, one root had two answers |
| The upgrade commits the rows again, displaced, as a new delete would leave them | [It emptied a record that an edit kept alive](upgrade-empties-a-record-that-was-brought-back.md), by a commit that nobody had asked for |

Nothing aboard tells whether that record lives. So without a commit, any answer can be wrong.
Take two bases that differ only in whether a colleague has patched the record, which lies outside the kept area. The boat holds the same records of both.
The old delete leaves that patch's live mark, so the row is in the answer for one base and not for the other. A commit can make the two agree only by hiding the row where it lives, which was the second fix,
or by reviving it where it was deleted. To read the old delete as if it had the flag would change its root. So exit 3 is the only true answer in this format.

**Tests.** `TestKnownBugAnOldDeleteEndsKeptQueriesAtSea`, and `TestUpgradeAtSea_OneRootHasOneAnswer` for the faults of both fixes.
