# A retired station counted as one of two disks

Found by the test of the shore.

**How it showed.** A boat handed over at a station whose `retire` had exited 0. That was switched off, and the loss of one disk took the commit.

**Cause.** It asked for one receipt beside its own disk, as any station does.

**Fix.** It takes no commits over, as first disk or second: see [the table of hand-overs](../one-gate.md#hand-overs). That replaces its round of asking for revocations.

**Cost.** The boat makes a second call.

**Test.** `TestHandOver_TakesNoRetiredStationForEitherDisk`.
