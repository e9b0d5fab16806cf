# After `repair --back-to`, a station's next import undid corrections

Found by the tester of [that fix](backups-taken-in-turn.md).

**How it showed.** A station imported a file again that it had imported long before the backup. A field that a put had removed was back, and other corrections became conflicts. If another member had corrected a row, the file was refused.

**Cause.** Going back deleted the whole import log whenever the head moved, and nothing rebuilt it.

**Fix.** The log stays if the root holds all commits of the station's imports, and the head on which the log last changed. A new note has that head, as an import that wrote nothing leaves no commit.
Otherwise every entry lets go of its row, and the log catches up with the root's imports as a backup's does: at the next `sync`, or at an import if their commits are on that station.

**Test.** `TestGoingBackKeepsTheImportsThatItsRootHolds`, after another's commit, an import, and an import that wrote nothing.

**Cost.** One note, in folder 5. A log that has to catch up reads all of the member's imports once, and has [the limits](restored-importer-skips-rows.md#still-open) of that: it misses imports that wrote nothing, or that builds before
folder 4 made. Those rows count again, so corrections of them become conflicts. A log that an older build last changed has no such note, and is judged by its commits alone.
