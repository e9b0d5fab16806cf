# An image of a disk could remove its original's tag

**Found by** a check of the proofs of K10 and K11.

**How it showed.** The image deleted a tag, the original stayed away for a retention period, and the root was collected.

**Cause.** Both claim the tag under one id. [K10's proof](../limits-of-recovery.md#a-tag-lapses-for-a-copy-that-has-never-called) assumes that the stations have heard nothing from one of the two. That holds for a copy of the files, and the proof stands.
It doesn't hold for an image and an original that have both called, yet those stayed alike for ever.

**Fix.** An image must boot. So a peer's first claim after each boot draws new ids, and withdraws the old. Once the original has done so, no image knows its ids. Before that it is K10 again.

**Cost.** One more claim after each boot, for a member that has tags. A machine that goes back to an image never frees the roots that it had tagged, as with a restored folder.

**Test.** `TestTag_OutlastsItsRemovalByAnImageOnceBothHaveCalled`.

**Still open, and no proved limit.** [A rule could do better](../breaking-sheets-and-folders.md#what-stays-open). `TestKnownBugADiskImageRemovesItsOriginalsTag`.
