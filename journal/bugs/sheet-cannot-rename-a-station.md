# `import --update` refuses a corrected `parentEventID`, and asks for `higherEventIDs`, which the file has

**Found by** the tests of the clients.

**How it showed.** A station was given a new name in an export, or in NDJSON, and the import exited 2.

**Cause.** The unchanged list was dropped before the move was completed.

**Fix.** Where no record says what is above, the row's own cells do. See [the rule for moves](../moving-events.md).

**Test.** `TestUpdateOfEvents/station_renamed`.
