# A restored station revoked the member that used to have a name

It had no reproduction, and was found with real processes, in an attempt to break [the fix of names](a-name-from-another-folder-is-lost.md).

**How it showed.** After a backup, a boat was renamed and another was given its name. The founder was restored, and the other stations were silent for 4 s. `revoke NAME` exited 0, and had shut out the first boat for good.

**Cause.** The name was looked up in the old directory, after at most 2 s for a newer one.

**Fix.** A station looks a name up only once it has caught up, serving or not. Until then it waits, and exits 3 with nothing changed. An id or a token needs no wait.

**Test.** `TestARestoredStationRevokesNobodyByANameThatHasChangedHands`. The run with real processes then revoked the right boat.

**Cost.** After a reboot, while too many others are down, `revoke` and `name` need the id, which `members` lists.

A boat with the atlas key that reaches no station still goes by the names that it has aboard, as its `members` shows them.
