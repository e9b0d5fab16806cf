# A dry run said that it may have committed

**Found by** the recorder.

**How it showed.** A dry run whose serving peer was killed or paused exited 1, and sent its user to the log.

**Cause.** Only the name of the method was looked at.

**Fix.** A dry run changes nothing, so it exits 3.

**Test.** `TestADryRunOnAStoppedPeerIsUnreachable`.
