# A polygon that ended at 180° missed records at −180°

**Found by** the tester of clients.

**How it showed.** From 175 to 180 found nothing, and from −185 to −180 found the record.

**Cause.** Only a polygon that went beyond ±180 was copied to other turns.

**Fix.** A position on that meridian is tried on both sides, and [the margin](area-misses-other-datums.md) selects both. Copying every polygon that touches it would have doubled a long coast's corners.

Tried beside it: a hole that came first, or a second ring outside the first, was taken and selected nothing. Those are refused.

**Test.** `TestPolygon_edgeAt180` and `TestPolygon_strayRingIsRefused`.
