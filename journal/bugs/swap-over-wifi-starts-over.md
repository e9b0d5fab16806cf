# A swap over Wi-Fi starts over

**Found by** a test of boats and links.

**How it showed.** On a Wi-Fi that dropped after each 100 kB, a swap of 150 kB never ended.

**Cause.** A break with a boat on the LAN was ignored, so the next connection had no tether.

**Fix.** It is remembered for that boat alone, and still says nothing of the link to the shore. A swap still starts
again after a restart.

**Test.** `TestABreakWithANeighbourGivesOnlyThatBoatATether`.
