# A restored founder believed that it was alone

Covers `restored-founder-believes-it-is-alone`, `old-roster-backup-says-fresh` and `founders-backup-false-fresh`.

**How it showed.** The first station went back to a backup from before the others joined. It called one disk "handed over", and its old root fresh.

**Cause.** It trusted its roster. A boat's newer one was merged only after the answer, and the memo's witnesses were dropped.

**Fix.**
- If the digests differ, a station shows its roster before anything else. A boat that knows of a station that it lacks shares its own and calls again, and the station ends such a call unanswered.
  With a station of protocol 2, a boat shares its roster first. A lone station that can't prove its disk asks a boat of protocol 2 for its roster first, if theirs differ.
- A copy of the roster lies beside the memo, and is merged when the folder is opened in the same place.
- A station that caught up only by hearing from all on its roster notes who those were. If a witness turns up that was not among them, it is no longer intact, and must hear that one, or most witnesses.

**Tests.** `TestABoatDoesNotBelieveAFounderThatTakesItselfForAlone`, `TestAMemoGivesARestoredFounderItsRosterBack`, and the last of the quorum's scenarios in `old-disks`.

**Cost.** `Hello.Stations` and `Notice.Roster`, in protocol 3. A round trip more for each call at a station of protocol 2. After a reboot of all, a new witness holds up reads until it has answered once, unless most witnesses saw it join.

## Attempts to break it

| What broke | Fix | Test |
|---|---|---|
| A boat of `d609c87` still said "handed over" of one disk, as it takes any result to mean that. And a true lone station told it "not fresh" for no reason | The station waits up to 5 s for the boat to attend, which it does after 2 s, and takes its roster. Otherwise it refuses the call | The two tests with `ABoatOfProtocol2` in their names |
| A restored founder took in a new station, and with that forgot its doubt. When one of the old ones came back, a stale root was fresh | `Standing.Heard` only grows in a life, and counts for earlier sets of witnesses too | `TestARestoredFounderThatHasTakenInAStationStillDoubtsItself` |
| Of two stations that went back together, the one that caught up from the other had no doubt at all | It takes on that one's `Heard` | The scenario "Both go back to when they were two" |
| At any time after a power cut or an upgrade, one new witness with a wrong `--advertise` stopped all reads at the others' heads. The fix had caused that | The station through which it joins tells the witnesses (`welcome`). One that is joining knows nothing of earlier times | `TestAfterAPowerCutNobodyWaitsForAStationThatJoinsLater` |
| A folder that was opened through a symbolic link did not get its roster back from the memo | Links are resolved | `TestAMemoKnowsItsFolderThroughALink` |

These cost a call between stations when one joins, and 2 s for an old boat that isn't serving, once after each change of a lone station's roster.
A boat of this version was also run against a restored founder of `d609c87`, and rightly exited 3. No test in the repository has a station of protocol 2.

## The spare roster

That left a founder that was restored and rebooted, or restored to another path. It has the same bytes as one that has always been alone, so the difference must lie outside the folder, and outlast a reboot.
The oldest station now keeps a spare roster in `/var/tmp`, or systemd's `CACHE_DIRECTORY`, once it has company (`member/spare.go`). A station whose roster lists no other merges it as it opens.
([Now every station does](restored-stations-pass-over-the-spare-roster.md).) A directory in `/var/tmp` that another user could write to is not used (`TestASpareRosterIsKeptOnlyWhereNobodyElseCanWrite`).
It merges the spare at another path too, unless the station is still in the old one: a copy beside its original may be an experiment.

**Tests.** `TestAFounderFromBeforeTheOthersJoinedDoesNotTakeItselfForAlone`, `TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet`. The tests above now also take the spare away, so that they show what they did.

**Cost.** A file outside the folder, and two fsyncs on one station at each change of the roster. Whoever goes back to a lone founder on purpose must retire the stations that it once had.

### Attempts to break it

A lone founder's folder was copied for an experiment. The copy got a second station, revoked a boat, and was deleted. At its next start **the original** merged the copy's spare:
it waited for a station that it never had, and the boat was revoked for good.

- The spare now says when its folder's store was made. A store that is older, and has not been copied, is the original: it takes nothing from the spare of another folder that is gone, and deletes it (`TestAnExperimentWithACopyLeavesALoneFounderAsItWas`).
- A later copy can't be told from a backup that is restored to another path. From another folder's spare it takes only the stations, which tell it the rest or can be retired (`TestASpareRosterFromAnotherFolderRevokesNobody`).

So if a founder is moved by copying, grows, and is lost, the folder that it left behind takes itself for alone, like one on another machine.

The spare had also made the checker's drill `restored-founder` easier, as the founder no longer took itself for alone. The drill now removes it, and passes.

## Beside its old folder

One that was restored to another path, while its old folder was still there, took itself for alone too. It has the bytes and surroundings of a copy for an experiment, and must not take the spare's stations:
it would call them under the founder's key, and trial commits would settle in the atlas for good.

**Fix.** It takes from the spare only that there are others, and waits like a station that has lost its roster. It calls nobody. If it serves at the founder's address, the others call it.
The original, whose store is the older, is not affected. With real processes, such a folder exited 3 until it served, and then had the newest root.

**Tests.** `TestAFounderThatIsRestoredBesideItsOldFolderDoesNotTakeItselfForAlone` was the known bug's test. `TestACopyThatHasCompanyLeavesALoneFounderAlone` is the reverse.
`TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet` [demanded the false `fresh`](../changed-tests.md), and is changed.

**Cost.** An experiment with such a copy needs a `CACHE_DIRECTORY` of its own, as the error of a read says. Without one its head can't be read, though a named root can.

### Attempts to break it
With real processes, a lone founder was copied, moved, opened beside a copy, and made anew in a copy's place, and one with company was restored in place. None of those waited.
Once the original had a second station, its older copies did. They went on again when that station had retired. Three things were wrong.

| What broke | Fix | Test |
|---|---|---|
| The founder had retired to one other station. Its backup counted one station in the spare, took itself for that, and **called its old root `fresh`** | Any station but itself is company | `TestACopyOfAFounderThatHasRetiredDoesNotTakeItselfForAlone` |
| If the file system doesn't tell when a directory was made, or the old folder's store is the newer, a copy was recognised only at its first opening | That is noted in a small file beside the spare | `TestACopyOfAFounderIsStillKnownForOneWhenItIsOpenedAgain` |
| The `sync` of a waiting copy told its user to join a station | It gives the same advice as a read | `TestACopyOfALoneFounderIsNotDrawnIntoTheOriginalsFleet` |

## Still open

On another machine, or with the whole machine restored, nothing at all differs from an only station that was restored. That one must answer, with nobody to ask.
So it is wrong until a station, or a boat that knows of one, calls it (`TestKnownBugAFounderThatIsRestoredOnAnotherMachineTakesItselfForAlone`).
[recovery.md](../../docs/recovery.md) says to restore the newest roster too.

To have every lone founder with a copied store wait for its operator's word was considered. It would miss a machine that is restored whole, and break the rule that an only station waits for nobody.

## Since then
A founder or fleet whose stores are copies calls nothing fresh until `repair --accept-loss`. It remains for whole machines. See [limits-of-freshness.md](../limits-of-freshness.md).
