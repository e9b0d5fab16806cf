# A sheet moves a record to another haul, and leaves it in its old cruise

**Found by** the tests of the clients.

**How it showed.** Among imported records that name no data set, one `eventID` was changed in an export. The record kept its station and cruise, and `delete --event` of that cruise took it.

**Cause.** The fix that told surveys apart by their writers. A sheet moves a record from where its export had it, and made a state without history for that. So it had no writer, and its own member's hauls were strangers'.

**Fix.** `Lineages.Complete` takes the place from one state, and the writer from the stored one.

**Test.** `TestUpdateOfEvents/moved_among_imported_records`
