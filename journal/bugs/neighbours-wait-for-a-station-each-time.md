# At sea, every request to a neighbour first waited for a station

Covers `neighbours-wait-for-a-station-each-time`.

**How it showed.** Beside another boat, with packets to the stations dropped, `query --root` of that boat's root and `--timeout 5s` exited 3 after 37 s, and `get` answered after 32 s.

**Cause.** Each request tried for a station for 2 s, and listened on the LAN for another second, before it asked the boats. Each small answer was progress, so that came again for every level of every tree.

**Fix.** For 10 s after a search for a station was in vain, a request asks the boats that it knows after 50 ms, beside the dial. That `get` now takes 3.6 s.
The `query` gets all that the neighbour has in as long, and exits 3 a timeout later, at 8.6 s.

**Test.** `TestABoatAtSeaDoesNotWaitForAStationInEveryRequest` in `internal/exchange`.

**Cost.** In its first 10 s in port, a boat that has no connection yet may hear a neighbour before a station. A read that needs a station's word then exits 3.
With a timeout of 3 s or less, the first request still ends before any neighbour is asked, unless the stations' addresses fail at once.
