# After a restart, small calls kept `all_copies` false

**Found by** a test of the core, with six stations and 20 small calls a second.

**How it showed.** Stations were restarted two seconds after a large call. `all_copies` then stayed false for over 120 s, and became true 3 s after the calls stopped. Nothing was lost.

**Cause.** A restart forgets which copies are unchecked, so the station reads all that it has marked since. It began only once it held its whole share, as a frame may be in a segment that has no mark yet.
A busy shore always has a root that is still being copied.

**Fix.** It waits only for the roots that it knew when it found its lists cut, as an answer to `status` does. The same script then takes 8 s. It costs nothing.

**Test.** `TestIdleCheck_OfAllMarksWaitsOnlyForEarlierRoots`.
