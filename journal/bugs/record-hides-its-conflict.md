# A pending import's row hid its conflict

**Found by** the tests of the page.

**How it showed.** A log was imported again over another boat's settled edit. Before a sync, `/api/record` lacked `conflicted`, so the page saved over that edit unasked.

**Cause.** `Peer.Get` read the row without the record under it.

**Fix.** It reads both, or says `conflicts_unknown`; see [the rule](../only-a-choice.md). `get` tells of either on stderr, and the page in the form.
At sea, `get` of such a row may wait two seconds for a station.

**Test.** `TestConflictsOfAPendingImport`, and `web/test/unshown.test.js`.
