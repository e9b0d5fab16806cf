# QGIS showed other values than the records have

**Found by** the test of the clients, with QGIS 3.22.

**How it showed.** A depth of 12.6 was NULL if the first ten records had whole depths. A time of day was dropped if they had plain days.

**Cause.** QGIS asks for no schema. It types its columns by a first page of ten features, and drops what doesn't fit later.

**Fix.** A client that names itself as QGIS gets each whole number with a point, so its columns are of reals.

**What is left.** No spelling of a plain day keeps it from being taken for one, but by changing its value. A first feature that is made up to
show every type would be on the map of anyone whose page size is ten, as the two requests are alike.

QGIS also sends a layer's filter on any field of dates as `datetime`, which the standard has the server put to a field of its choice. That request is
byte for byte the one for a filter on `eventDate`, so no server can answer both. The manual gives the remedy.

**Cost.** In a column that mixes numbers and texts, QGIS may show `7.0` for 7.

**Tests.** `TestQGISGetsWholeNumbersWithAPoint`, `TestKnownBugQGISCutsATimeAfterTenPlainDays`.
