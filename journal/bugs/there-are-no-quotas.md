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

## A limit on dates
Each place for one was gone through. None was built.

| Where | Why it fails |
|---|---|
| The boat refuses to commit with a clock that is far ahead | A hostile boat leaves the check out. An honest one at sea can't tell a wrong clock from a long voyage, and could save nothing |
| The station refuses a date beyond its own clock, or has it wait | The date is signed, and in the commit's hash. An honest boat, and all that have built on it in a swap, would wait until that day. So would every boat at a station whose own clock is behind |
| It refuses, and the boat commits the edits again with today's date | Their printed roots change, and other boats still carry the originals. The hostile boat loses nothing: see below |
| The merge ranks such a date last | The same commits would give another root, which is a change of format |

No limit that lets honest commits in stops the attack. A boat can date its commits at the moment of its call, which no station can refuse. They then beat all that have settled, and after each sync it can overwrite the rest, as any boat may.
A far date only saves it those calls. It hides nothing: the other value is listed as a conflict, and an edit that has seen both replaces both, whatever its date.
