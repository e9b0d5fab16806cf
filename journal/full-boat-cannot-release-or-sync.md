# A full boat could neither make room nor hand over

Covers `full-boat-cannot-release-or-sync`.

**How it showed.** With less than the reserve free, `release` and `sync` exited 1.

**Cause.** `release` stores its pins as chunks, and a sync first seals the journal into chunks. No chunk could use the reserve.

**Fix.** Those chunks may (`Store.PutInReserve`). Sealing only moves what the journal has taken from the reserve already.
A full boat hands its commits over, but needs room before it can move to the new root: `release` and `gc` make that.

**Test.** `TestABoatWithAFullDiskReleasesCollectsAndHandsOver` in `internal/atlas`.

**Cost.** Pins and runs' own chunks are no longer compressed. They are few, and small.
