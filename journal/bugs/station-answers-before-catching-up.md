# A station answered before it had caught up

Covers `station-answers-before-catching-up` and `empty-disk-answers-with-no-records`.

**How it showed.** A station with an empty disk exported an empty atlas, with exit 0. One with an old disk answered without commits that it had itself confirmed.

**Cause.** Only votes and jobs waited for a station to catch up, and catching up brought only the roster and the heads.

**Fix.**
- In a hearing, an answer counts only once its sender's roster, heads, list of roots, claims, used tokens, names and shared tags are on this disk (`pullRecords`).
- Whatever uses the head waits in `Station.AwaitHead`, and exits 3 at the timeout. It also waits until the head holds every root that the hearing brought.
  A call doesn't wait for that, as the head of a station whose own writer has forked moves only by its own sync.
  A folder at rest goes on if its memo vouches for it. Otherwise each command holds a hearing, which leaves no memo.
- The store counts the changes to a station's notes, and the memo has that count before a change is acknowledged. So it vouches for no disk that has lost one.
- Stations without a vote have memos too. Without one, they need as many witnesses that remember as a witness does. One used to be enough.

Majorities ask `caughtUp`. The head asks only the part of it that is about the disk (`Witness.Intact`), so that a change of the witnesses during an outage stops no reads.

| Handler | Guard |
|---|---|
| `sync`, `join` | Wait up to 2 s for `AwaitIntact`, then send the caller to another station. The caller is checked again against the roster |
| `vote` | Saves the root. The ballot counts only if it has caught up |
| `stay` | Says no unless its disk is intact |
| `redeem`, `claims`, `stock`, `directory`, `directory.calls`, `ping` | Answer, and say whether it has caught up |
| `claim`, `directory.share`, `directory.members` | Need a majority, below |
| `recall`, `stock`, `directory`, `roster`, `roster.news` | Never held back: stations catch up by them |
| `follow` | A station owns segments and takes the lead back only once it has caught up. Only a vote makes a root fresh |
| `walk`, `deliver`, `parcel`, `recipes`, `pages`, `seek`, `count`, `estimate`, `runs`, `rows`, `copy`, `audit`, `verify`, `swap` | None: they are about named hashes, and what is missing is sought elsewhere. But a station that sees that its disk is old or empty [holds up boats and readers](revoked-boat-writes-through-old-disk.md#stations-that-missed-it) |
| `relay`, `in-hand`, the broadcast, `warm`, `attend` | None: they save what comes, or tell of this process |
| `holds`, `keeps` | None: they say what is on this disk now |
| `locate` | Answers, but its "collected" is hearsay until it has caught up |
| `welcome` | None: it notes a station that is joining |

| Majority | Guard |
|---|---|
| A fresh root (`quorum.Tally`) | Ballots of witnesses that have caught up, in their latest life |
| Catching up (`quorum.hearing`) | Stations that remember, or else all stations |
| A claim (`serveClaim`), a token (`mostName`), shared tags and members (`Directory.poll`) | Only answers that say that they have caught up, the asker's too |
| Collecting and retiring (`inventory.sure`) | The same, or the records of every station |
| An inventory for a repair pass | None: it only adds roots |
| "Collected" (`locate`, `MostHaveCollected`) | Only stations that have caught up, or an asker at rest. Any peer that retains the root outranks them. No root is given up by a station that has not caught up |
| Which of two stations a token made (`deferToWitnesses`) | None, as rosters are how stations catch up. An old roster lists a rival only if it once did |
| The line in `status` | None: it goes by who is up |

**Tests.** `catchup_test.go`. `TestAfterAPowerCutALostWitnessIsWaitedForUntilItIsRetired` now expects a sync to wait, where it expected one that is not fresh.

**Cost.** After a reboot, a station answers nothing at its head until it has heard from enough others, and a command on its folder at rest needs them too.
Catching up takes a whole inventory from each station that is asked. Each change of a station's notes writes some 20 more bytes, and the memo.
`recall` and the memo have new fields, and there are new notes: `store/count`, `station/behind` and `station/witnesses`. An earlier version's memo proves nothing, so an upgrade counts as a reboot.

## Attempts to break it

Four things broke, and are mended.

| What broke | Fix | Test |
|---|---|---|
| A station with no `roster` file listed itself on an empty one, and took that for the fleet. It exported an empty atlas with exit 0, and called it fresh. The error for a damaged roster says to move it away | If its store names other witnesses, or says nothing and it lacks the atlas key, it notes that (`station/others`). It then waits until its roster lists another station | `TestAStationThatHasLostItsRosterDoesNotTakeItselfForAlone`, and `TestTheOnlyStationNeedsNoRoster` for the other side |
| Witnesses whose disks were from before they took a root back said "collected", exit 1, while the station that retains it was down | Their word is hearsay until they have caught up | `TestOldDisksDoNotSayThatARootIsCollected` |
| A station that found lost notes as it started forgot a second time when its upkeep first looked. If the others had gone by then, it answered nothing. Its test failed now and then for that | It forgets once for each loss | `TestAStationThatLosesNotesSaysSoAndCatchesUp`, which now looks that late every time |
| A station whose disk was too full to catch up named the healthy stations, and advised retiring them | It says that its disk is full | `TestAStationThatCannotCatchUpForWantOfRoomBlamesNoOther` |

The first costs a note, and a wait for any member's roster if a lone founder has lost its store and roster, and keeps its key elsewhere. After the second, a collected root may exit 3 for as long as most witnesses are catching up.

These held, with real processes:
- All of 3 and of 30 stations lost their memos, and came back by themselves. With one of the 30 dead, calls exited 3 until it was retired.
- One of three came back from a power cut with damaged packs, or with a disk that was nearly or wholly full. The others took calls, and it caught up, in the last case once it had room.
- Five stations of `d609c87` were upgraded one by one under an old boat's calls. Those exited 3 from the third until the fifth, and nothing was lost.
- One of two was off. The other answered, serving or at rest. A third that joined then took hand-overs, but answered nothing at its head until both were up, as it can't tell its new disk from a wiped one.

Some tens of thousands of random scripts for the quorum's scenarios, with reboots, old and empty disks, joins, retirements and changes of the witnesses, left no station waiting once all were up.
Their one false `fresh` is in [the founder's file](restored-founder-believes-it-is-alone.md#attempts-to-break-it).

Without `pullRecords`, the test of an old disk still passed, as stations that serve also exchange records unasked. `TestAnEmptyDiskGetsBackTagsClaimsAndTokensBeforeItCounts` doesn't.
