# A boat followed a station that was cut off, and was not stale

**Found by** the recorder of clients' requests, at `d98252e2`.

**How it showed.** A serving boat reached only one of four stations, which was out of touch with the others. After 80 s its old answers had no `stale`, though that station's own had.

**Cause.** Each casual call counted as a sync, whatever the station knew of itself.

**Fix.** A station that is stale says so in its result. The boat doesn't count that call, and turns to another. See [the revoked case](boat-follows-a-revoked-station.md).

**Test.** `TestStale_BehindAStationThatIsCutOff`.
