# There are no quotas on what a boat writes

Covers K67, which **is open.** **Found by** [the attacks on epochs](../attacking-the-epochs.md), and a reading of the threat model. No code was changed.

| A member can | Limit |
|---|---|
| Take tag names | 1,000, and then exit 2. That was there, and is now stated |
| Keep roots by tags | 32,768 likewise |
| Fill the stations' disks, or fork at its first commit | None |
| Win conflicts by its dates | None. The other value is still listed as a conflict |
| Keep a station's search of old commits busy; as a station, sign directory entries | None, and none was tried. A station is trusted with more than that |

**Why commits have none.** A commit is confirmed at sea, signed, and built on before any station sees it. To refuse it strands it, and all after it. And an honest boat can make each of these, byte for byte:
a large import, a fork after its machine was resumed from a snapshot, or a date from a clock that is wrong. So any limit that refuses the hostile commit strands the honest one.
A station can't put a date right either, as a root must follow from the commits alone. A quota that the atlas key grants, and that a boat checks before it commits, would do for disks. That is a new feature, and would not cover commits that are already aboard.

`TestKnownBugABoatWinsEveryConflictByItsDates` shows one case.
