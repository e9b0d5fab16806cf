# A station with an empty disk listed no shared tags, with exit 0

**Found by** the recorder of clients' requests.

**How it showed.** `tag` printed nothing on a wiped station that had yet to hear from the others.

**Cause.** It took its list from the status, which must answer at any time.

**Fix.** It first waits until the peer has caught up, as reads of the head do, or exits 3. Go has `AwaitCaughtUp` for that. The status still answers at once, and says that the station is catching up.

**Tests.** `TestAwaitCaughtUp_BringsTheSharedTags`, `TestListTags_WaitsUntilCaughtUp`.
