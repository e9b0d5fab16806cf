# Commands did not find the spare roster of the systemd service

**How it showed.** A founder under `packaging/tidewater.service` was restored from a backup of when it was alone. Before the service was started, `query` exited 0 with the old records,
`sync` said `fresh`, and `tag --share` gave a name a second root. Found by the tester of the operator's tools.

**Cause.** The service keeps the spare in its `CACHE_DIRECTORY`, `/var/cache/tidewater`. A command lacks that variable, and looked only in `/var/tmp`.

**Fix.** Without the variable, `SparePath` takes `/var/cache/tidewater` if that is this user's and no other can write in it, unless only `/var/tmp` has the station's spare.
The unit's steps make that directory, so that commands use it from the start.

**Test.** `TestACommandFindsTheSpareRosterOfTheService`. It was not tried under systemd itself.

**Cost.** None.

## Still open
A command of another user, root too, still has a place of its own, and so has a service with another `CacheDirectory`: `TestKnownBugACommandThatHasAnotherPlaceMissesTheSpareRoster`.
A spare is believed only from where no other user can write, and a command can't know what a unit has set. Reading one that belongs to the folder's owner would do for root, and was not tried.
Run commands as the service's user, and give them its `CACHE_DIRECTORY` if that is another.

## Since then
Such a command knows the store to be a copy, so it calls nothing fresh, marks its answers as stale and shares no new tag. See [limits-of-freshness.md](../limits-of-freshness.md).
