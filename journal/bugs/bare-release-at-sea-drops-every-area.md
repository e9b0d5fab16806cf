# A bare release at sea drops every area

**Found by** the list of known bugs.

**How it showed.** `release` with no filter exited 0 at sea, and the next collection took all kept areas.

**Cause.** No filter means all, and nothing asked whether they could be fetched again.

**Fix.** It is refused unless a station answers within 2 s, in Go too. `release --all` names each kept query in turn. In
port a bare `release` works as before, after one more round trip.

**Test.** `TestReleasingEverythingIsRefusedAtSea`, and `serve.txtar`.
