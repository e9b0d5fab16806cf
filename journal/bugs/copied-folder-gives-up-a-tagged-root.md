# A copy of a folder gave up the original's tagged root

Covers `copied-folder-gives-up-a-tagged-root`.

**How it showed.** A copy of a boat's folder deleted a tag. The original kept it and synced, and the stations collected the root.

**Cause.** Both have one id for the tag. The withdrawal freed an old root at once, and the original claimed again only once a day.

**Fix.** A withdrawal starts the root's retention period anew. Every `sync` claims the tags again, and an automatic one does once a minute.
The original so learns of the withdrawal, and gives its tag a new id.

That left the root to go if the original stayed away for the whole period. The stations can't know that there is a copy, but the copy can.
A tag now has the place of the folder that drew its id: the inodes of that folder and of its store. A folder in another place never withdraws that id, and claims the root under a new one.

**Tests.** `TestATagThatACopyOfTheFolderRemovesStillHoldsItsRoot`, `TestATagThatACopyRemovesHoldsWhileTheOriginalIsAway` and `TestATagThatTheOriginalRemovesHoldsForACopyThatHasCalled`.

**Cost.** A root stays for one more retention period after its last tag. A sync of a member with tags takes one more round trip, and its station one to the record keepers.
Folder 3 has the tag's `Place`. A folder that is restored, or moved to another file system, passes for a copy. The roots that it had tagged by then stay until its member is revoked.

**Open.** If it is the original that removes the tag, and the copy has never called and stays away for the whole period, the root goes. The copy's first sync reports the tag as late.
Copying changes nothing in the original or ashore, so all there goes as if there were no copy, and then the root must be collected (`TestOldRootsGoUnlessTaggedOnAnyPeer`).
`TestKnownBugATagLapsesForACopyThatHasNeverCalled` shows it. An image of a disk has the same inodes, and a tag of folder 2 gets its place only at the next claim. In those cases both folders pass for the original.

**Making the root again** from its commits, when the copy's claim arrives, was looked into and not done.
- It would not keep the promise. The root is still collected while the copy has its tag, and is said to be until the copy calls, so that test would fail as before. It could only repair that afterwards.
- `recompute` can't do it: it makes a new root of all commits. A replay starts from an older root that the shore still holds, and a root that has outlived its retention has one only if another tag happens to keep it.
- That leaves custody's `rebuild`, which is the last resort for a lost segment. One station sorts every edit of the root, which may take hours and needs 400 bytes free for each record, and it repairs nothing else meanwhile.
  The root would count as retained and missing for that time, or for good if the station has no room, and `all_copies` and `retire` go by that.
- Any member could start that for any old root, as often as it liked. And a tag that is merely late must be reported as such (promise 30, `TestATagThatComesTooLateIsReported`).

So a lost copy of live data could wait behind the rebuild of an old root. That is worse than the bug, which loses no commit, and which the copy's first sync reports.

## Attempts to break it
By reading only. A folder that passes for a copy can still delete a tag, and withdraws the id that it drew itself. The id that it came with stays ashore, so each restore leaves one for each tag.
So would each mount of a file system that numbers its inodes anew, such as FAT. A member may have 32,768, and its claims are refused beyond that. Nothing is collected too early.
`TestKnownBugAMovedFolderNeverGivesUpTheRootsThatItHadTagged` in `internal/atlas` has since shown that the id is never withdrawn. A moved folder can't tell itself from a copy whose original
is away, and for that the root must stay (`TestATagThatACopyRemovesHoldsWhileTheOriginalIsAway`).

Letting a folder keep and withdraw the ids that it came with was tried. The moved folder's test then passed, but tagged roots were collected in `TestATagThatACopyRemovesHoldsWhileTheOriginalIsAway`
and `TestATagThatTheOriginalRemovesHoldsForACopyThatHasCalled`, so it was taken out. No other rule can do better. Copy a folder, and delete the original or send it to sea:
the copy's disk and every message are the same in both cases, for as long as the voyage lasts. A rule that frees the root in the first case loses it in the second.
That covers an id that lapses after any fixed time, and needs nothing of the format. Only the user knows which case it is, so it would take a new command.

## What stays open
[The limits of recovery](../limits-of-recovery.md) has the proof that no rule closes it, and the default.
