# A feed on a station that was cut off said that nothing is new

**Found by** clients.

**How it showed.** `changes` exited 0 with the old root, on a station that was cut off or not serving.

**Cause.** It took any station's head for the newest.

**Fix.** One that isn't serving asks the others, as a boat does. One that is cut off waits, and exits 3. So a feed on
the smaller side of a split stands still, even if that side settles.

**Test.** `TestFeed_onAStationThatIsBehind`.
