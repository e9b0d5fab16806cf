# An import ended another member's revert in silence, if that member had restored the row

**Found by** the oracle of edits, seed 4182.

**How it showed.** A boat imports a row and reverts that. The station reverts the revert, and then the import. The boat's next import of the row showed with no conflict.
After a plain revert by the station it has one of `_deleted`. The same followed when the station reverted a correction, and then the first import.

**Cause.** What another member restores is pinned, so the next import doesn't remove it. It stays undone and idle, and the mark of an idle row counts for nothing.

**Fix.** The revert also leaves a mark with the origin of the commit that had pinned the row (`marksOfPins`). No row has that origin, so the mark always counts.

| Other option | Why not |
|---|---|
| Let the first mark count | It changes the hashes of existing roots |
| Write the undone row again, unpinned | An import that was made meanwhile at sea has not seen that, and is still silent |
| Don't pin a restored stamp | Its fields would be an undone source with no stamp, which may count with another row |

**Cost.** A third member's row with that id conflicts with such a revert too.

**Test.** `TestImport_ContestsTheRevertOfAPinnedRow`
