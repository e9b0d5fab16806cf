# A boat refused the station that had replaced its only one at the same address

Found by the test of the operator's tools.

**How it showed.** Each `sync` exited 3 with "answered instead", until it was given `--peer`.

**Cause.** A dial insisted on the id that the roster had for that address.

**Fix.** The boat asks such a station for its roster, and for nothing else. If the warrants prove it, the next dial finds it listed. To call it at once, as `--peer` does, would give the boat's commits to a thief of a used token.

**Cost.** One more handshake.

**Test.** `TestABoatFindsTheStationThatHasReplacedItsOnlyOneAtItsAddress`.
