# A copy of a folder gave up the original's tagged root

Covers `copied-folder-gives-up-a-tagged-root`.

**How it showed.** A copy of a boat's folder deleted a tag. The original kept it and synced, and the stations collected the root.

**Cause.** Both have one id for the tag. The withdrawal freed an old root at once, and the original claimed again only once a day.

**Fix.** A withdrawal starts the root's retention period anew. Every `sync` claims the tags again, and an automatic one does once a minute.
The original so learns of the withdrawal, and gives its tag a new id.

**What is left.** If the original stays away for that whole period, the root goes, and its next sync reports the tag as late. The stations can't
tell that case from a folder that was never copied, or was restored: the same messages reach them. To keep the root then, they would have to keep every root that ever had a tag.
`TestKnownBugATagThatACopyRemovesLapsesWhileTheOriginalIsAway` shows it.

**Test.** `TestATagThatACopyOfTheFolderRemovesStillHoldsItsRoot`.

**Cost.** A root stays for one more retention period after its last tag. A sync of a member with tags takes one more round trip, and its station one to the record keepers.
