# One paused station fails a query after a drop

**Found by** a test of boats and links.

**How it showed.** For ten minutes after its link had dropped, a boat's query waited out its timeout for a hung station,
with two others up.

**Cause.** A link that keeps dropping excused any station's silence.

**Fix.** It is no excuse once another station answers, and the silent one has had 2 s more. Each such look may cost two
handshakes, so a thin link doesn't make it, and still waits up to a minute.

**Test.** `TestAQueryLeavesASilentStationAlthoughItsLinkHasDropped`.
