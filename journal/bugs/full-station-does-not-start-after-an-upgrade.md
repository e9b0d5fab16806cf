# A full station did not start after an upgrade

**Found by** the tests of the operator's tools.

**How it showed.** `serve` exited 1 each time, as it could not save its roster.

**Cause.** A station adds its own statements to the roster as it starts, and the first warrant was new.

**Fix.** A station's roster gets a part of the ballast. If that doesn't help, the station starts with the roster that it has, and tries again each minute.

**Test.** `TestWithNoByteFree_AStationStartsThoughItsRosterMustChange`.
