# A search by event took a slow link for none

**Found by** limits.

**How it showed.** Through a satellite link's proxy, `--event` and `--dataset` exited 3 after two seconds.

**Cause.** The proxy takes a connection at once, so the station seemed to be near and stopped. Nor did the bytes of a
handshake count as a sign of life.

**Fix.** They count now, and a handshake that is under way has six seconds for its first byte. So a boat whose stations
all hang, or whose proxy takes connections with no link, needs six seconds to find that out, and not two.

**Test.** `TestAStationThatIsSlowToAnswerIsInReach`.
