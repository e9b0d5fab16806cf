# A boat with a spent budget of SYNs never reached its later stations

**Found by** a trial of the fixes.

**How it showed.** After 25 s at sea, with one station of nine in reach, 4 of 8 serving boats failed a `sync --timeout 10s`, and one failed all three.

**Cause.** The first three dials of each search are charged even when [the budget](dials-jam-a-thin-link.md) is spent. They kept it so, and
no later dial sent anything.

**The first fix.** Beyond the budget, the later dials share two single SYNs a second. In one run of that case, all 8 boats then synced within 7.4 s.

**Cost.** Up to two more SYNs a second, with which [a link of 2.4 kbit/s can still jam](dials-jam-a-thin-link.md#still-open). A single SYN
waits only 950 ms, so on a longer round trip a later station must still wait for the budget.

**Fix.** The budget was undone, before any release had it.
