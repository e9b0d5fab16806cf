# `retire` exited 0 while the last commits were on no other station

**Found by** the tests of the operator's tools.

**How it showed.** A client kept committing on a station while it retired. Commits that were confirmed 20 to 400 ms before `retire` exited 0 went with its folder.

**Cause.** It looked at its own head, and then made several more round trips. All that time, and afterwards, the station took writes.

**Fix.** A station that has left the roster confirms nothing more that only it would hold. Commits, files of commits, tags and merges exit 2. That is asked under the lock
that saves each, and `retire` takes those locks once after it has left, so a write is either refused or handed on. Its folder may have the atlas key, so it still gives names,
but only once a witness has them. A repair, which copies commits that were confirmed before, still runs. So do boats' calls, whose commits go to a second disk.

**Not chosen.** Another look at the end leaves the time between the exit and the switch-off. Confirming each write only once it has settled would leave a saved commit behind each exit 3.

**Cost.** A client that writes on a retiring station must move to another. The reproductions' writers stop at the refusal.

**Test.** `TestRetire_ConfirmsNothingMore`, `TestRetire_HandsOnAllThatABusyWriterWasConfirmed`. They replace one that made a commit on a retired station, and wanted it settled.
