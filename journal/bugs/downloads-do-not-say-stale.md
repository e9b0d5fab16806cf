# Files and features did not say that the head was stale

**How it showed.** On a boat that wasn't following the stations, `/api/query?format=…`, `/ogc` and a 404 for a record had no word of that.
Found by the tester of the clients and connectors.

**Cause.** Only JSON answers had a place for it.

**Fix.** They have the header `Tidewater-Stale`, and the 404 says so in its description.

**Test.** `TestFilesAndFeaturesOfAnOldHeadSayThatItIsStale` in `internal/api`.

**Cost.** None.
