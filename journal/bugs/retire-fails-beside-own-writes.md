# `retire` fails if its station is written to meanwhile

**Found by** the testing of the operator's tools.

**How it shows.** It waits out its timeout and exits 3, as the others lack one of its runs. Nothing is lost.

**Cause,** by reading. `retireSelf` settles the station's own commits once. It then waits for a later run to be copied, but doesn't settle that.

**Not fixed,** and not attempted. The station could refuse writes once it has left, or settle them while it waits.

**Test.** `TestKnownBugRetireFailsBesideItsOwnWrites`.
