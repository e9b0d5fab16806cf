# A full station answered from a frozen head

**Found by** the recorder of clients' requests, at `d98252e2`.

**How it showed.** A station had no byte free, and so saved no new root. Its old answers had no `stale`.

**Cause.** A working station was stale only if it was out of touch with most witnesses.

**Fix.** It is also stale from a failure to take in a new root until its heads next move, and while its own head fails to follow those. The cause of the failure makes no
difference. Its boats hear of that, as of [one that is cut off](boat-follows-a-cut-off-station.md). Going by free space alone would miss a disk that gives write errors, and
would call a full station stale that still follows on its reserve.

**Test.** `TestStale_OnAStationThatCannotSaveANewRoot`.
