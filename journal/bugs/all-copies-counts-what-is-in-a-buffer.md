# `all_copies` was true while top trees were only in a station's buffer

**Found by** the tester of the shore under faults.

**How it showed.** Under small calls, all stations were frozen as soon as `status` said `all_copies`, and copies of their folders were read. In 6 of 92 such audits a station
that had just been emptied, or had just joined, lacked top nodes of some roots. After an orderly stop they were there. So a kill just then would have cost it those copies, until it fetched them again.

**Cause.** Segments are synced with their marks, and `verify --all-copies` and `retire` get answers that end with a sync. Neither kind of roll call did, so what
was stored after the last mark counted while it was in the store's buffer.

**Fix.** A station syncs its store before it says yes in a roll call, and so does the one that asks. If that fails, the answer is no.

**Test.** `TestAllCopies_LeavesNothingInABuffer` opens a copy of each store after a yes. It puts the unsynced node itself, as a test that emptied a station did not meet the moment.

**Cost.** At most one sync on each station for a roll call, and none if it has written nothing since the last. That was not timed.
