# A command exited 1 if its folder's `serve` stopped meanwhile

**Found by** the testing of the disks.

**How it showed.** A `query` or `sync` exited 1 at a restart, and was even told that a write might have been saved.

**Cause.** Only silence had a rule for which calls may have committed. The errors of a peer that stops, ends or is gone had no class.

**Fix.** They follow the same rule: exit 3, unless the peer had all of a write and never answered. That one exits 1, and says to look at `log`.

**Test.** `TestAQueryWhosePeerStopsExits3`.
