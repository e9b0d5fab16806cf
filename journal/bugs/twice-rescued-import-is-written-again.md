# An import that was rescued twice is written again

**Found by** the oracle's seed 22725, and [a reading](../changed-tests.md#a-third-reading-after-173a2ce3) of the rule that was added to excuse it.

**How it shows.** A boat imports a row, and another member rescues that. The boat's folder is restored from before the import, and rescues the other's pending commits. It corrects the row, and imports the same file.
The old value shows again, in conflict with the correction. A deleted record comes back likewise, and a sync in between doesn't help. Nothing is lost, but promises 33 and 160 say that the same file changes no record.
After a single rescue the correction stays. So did one that a station had made.

**Cause.** A copy of another member's copy doesn't say whose the import was, so no ledger has it.

**Fix.** The copy names its original's writer, and that has its member's mark. So a member's copy of such a copy is marked too, and enters the ledger.

**Cost.** One writer in 16,384 has a member's mark by chance. If that member rescues a rescue of that writer's import, it counts as the member's own, which a corrected file replaces.
To be sure, a copy would have to name its original's member, which takes a new format. Copies that earlier builds have made stay as they are.

**Test.** `TestAnImportThatWasRescuedTwiceIsNotWrittenAgain`.
