# "Collected" was never taken back

Covers `collected-mark-is-never-taken-back`.

**How it showed.** One station collected a root early, and was off when the root was tagged. It called the root collected for ever, `all_copies` was true,
and stations that refilled copied its mark until none had the root.

**Cause.** An inventory skipped every root that the station knew, whatever its mark.

**Fix.** An inventory lists the tagged roots whatever their age. A station that has collected one that another retains clears its mark, and fetches or replays its share.
The sum in a ping covers which tagged roots are collected, so `all_copies` is false until that is done, also on a station that has copied the mark.
A tag is therefore late only if no station in reach retains its root.

A station that refills also takes back a mark that it has only copied, if a later report retains the root, tagged or not.
Otherwise untagged roots are not taken back, or two stations that collect at different times would hand them to and fro for ever. A read goes past that mark instead.

**Tests.** `TestAStationTakesBackATaggedRootThatItHasCollected` and `TestARefillRetainsARootThatOneStationHasCollectedAndAnotherHasNot`.
 `TestATagThatComesTooLateIsReported` had one station of two collect the root, and now has both.

**Cost.** Taking a root back costs a full repair pass, and a replay of whatever all its custodians had dropped.

## Attempts to break it

All three were shown by tests that stop a station at the worst moment, and are fixed.

- A refill that restarted between copying a mark and hearing from the station that retains the root kept the mark. Which marks are copies is now on disk, in `station/adopted/`, until all record keepers have been heard.
  `TestARefillThatRestartsStillTakesBackAMarkThatItHasCopied`. That doubles the notes that a refill writes for collected roots, for some minutes.
- A station that took a root back in the middle of a collection said that it held its share, and the collection could then still drop the root's segments. Until that collection has ended and a pass has followed, the station
  now vouches for no root, neither to `all_copies` nor to `retire`. `TestAStationDoesNotVouchForARootThatARunningCollectionMayStillDrop`.
- A tag that was accepted while a repair asked the others whether they had collected its root did not stop the repair from giving it up. Tags are now read again, with claims locked out.
  `TestARootThatIsTaggedWhileTheOthersAreAskedIsNotGivenUp`.
