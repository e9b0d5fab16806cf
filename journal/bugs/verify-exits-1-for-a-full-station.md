# `verify --ashore` exited 1 because a station was full

**How it showed.** The station that led the check lacked the root, and had no room to fetch it. The boat exited 1, which says that the root is wrong, and asked no other station.

**Cause.** The station passed its error on as it was.

**Fix.** It answers that it is out of reach. The boat then asks up to two others, and otherwise exits 3.

**Test.** `TestAFullStationThatCannotLeadACheckCountsAsOutOfReach`.

**Cost.** None.
