# A sheet that changes an `eventID` overwrites a later edit of `parentEventID`, with no conflict

**Found by** the tests of the clients.

**How it showed.** A colleague had moved the record to another station since the export. The summary said that this edit stays, and it was gone.

**Cause.** The scope came from the changed cells, and the commit added the events above afterwards.

**Fix.** The sheet completes its moves itself, before it works out their scopes. See [the rule for moves](../moving-events.md).

**Test.** `TestUpdateOfEvents/after_a_later_move`.
