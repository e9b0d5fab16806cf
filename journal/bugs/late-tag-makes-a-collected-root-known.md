# A late tag made a collected root known

**Found by** a test of the fixes to reads at sea.

**How it showed.** In port, a query of a tag that had come too late took 6 to 7 s to say that its root was collected. Another boat's tag of that root exited 1, but was saved.

**Cause.** Since [a fix](tagged-root-is-unknown-at-sea.md), a boat took each root that it had tagged for known and retained. It asked no station, and told the stations so.

**Fix.** The boat asks first, and the tag does only if no station answers soon. It tells others of such a root only while it is in touch with no station.

**Cost.** At sea, each use of such a root first waits up to 2 s.

**Test.** `TestALateTagDoesNotMakeACollectedRootKnown`.
