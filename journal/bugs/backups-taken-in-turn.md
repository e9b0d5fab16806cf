# Backups that were taken in turn had a head that could never be read

Found by the tester of the operator's tools.

**How it showed.** Six stations were stopped and copied one at a time while boats called, and then all were restored. `query`, `export` and `log` exited 3 everywhere,
other boats' commits never settled, and neither `repair` nor `recompute` helped, although the backups held a whole older root.

**Cause.** Every station has each root's log and top tree, but only its share of the segments and commits. The last backup's head had commits whose custodians had all been copied earlier.
The others took that head, and nothing could ever replace it but a root that holds it. Emptying the last station is no way out: under load every backup has a later head than the one before.

**Fix.** `repair --back-to ROOT` makes the folder of a stopped station forget the roots that ROOT doesn't hold. It then counts as an old disk, so if one station is left out,
all get the later roots back. It deletes no commit. The station's own notes that rely on its head only growing go too. Its import log is [taken back](going-back-forgets-imports.md), or it would leave out rows that it had imported since.
The operator's guide says how to take a backup of one moment, and how to restore one that isn't. A rebuild that lacks commits points there.

**Tests.** `TestStationsThatWereBackedUpInTurnGoBackToAWholeRoot`, `TestAStationThatGoesBackAloneGetsTheLaterRootsAgain` and `TestGoingBackRefusesWhatItCannotDoSafely`. With six real processes it was tried
before the first start, after a start with a call and a `recompute`, and on backups taken under steady load. Each time `all_copies` came true, calls settled, and `verify --all-copies` and `--commits` passed.

**Cost.** Two flags, and no change of a format or protocol. What was settled during the backup is lost, but for what boats bring again. Roots are compared by their logs' numbers,
so a later root that differs only by a fork may stay listed.

## Still open

Stations that are started without that step still take the later head, and a boat that calls is moved to it unless it keeps an area that can't be refreshed. If the stations then go back, it must join anew.

- They can't go back by themselves. That root was returned as settled, and what it lacks may be on a boat at sea. An older one that was called fresh would be a wrong answer.
- Refusing calls while the head can't be read was considered. No station knows that before a search has failed, so the first calls would pass. And it would stop all calls when three custodians
  are merely down, where now only those wait that need their segments.

`TestKnownBugBackupsThatWereTakenInTurnHaveAHeadThatCannotBeRead` shows it.

## Since then
No boat is moved to such a head. The head still needs `repair --back-to`. See [limits-of-freshness.md](../limits-of-freshness.md).
