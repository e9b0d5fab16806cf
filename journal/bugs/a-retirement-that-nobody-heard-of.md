# A retirement that nobody heard of

**What was seen.** At 84880ec3, seed 225 of the simulator ended with `missing copy`. The witnesses held hearing after hearing, and all waited for s0, which was retired and gone.

| Time, s | What happened |
|---|---|
| 49.67 | A snapshot of s8 is taken |
| 50.60 | s0 is retired, at s8 |
| 50.68 | s8 is resumed from the snapshot, with its old roster. No other station has heard of the new one |
| 51.34 | s0 is destroyed |
| Until 120 | The other five witnesses all lose their power or their disks |

So s0 was on every roster. Witnesses that may all have forgotten must hear every station, [as promised](../../tools/checker/PROMISES.md#when-a-root-is-fresh), and a station repairs nothing before it has caught up.

**The fault was the simulator's.** The first guess, an old bug of package `quorum`, was wrong. The real `retire` exits 0 only after `Peer.SpreadRoster` has told another station.
This one would have died with s8, and its operator would have run it again. The simulator's operator took it for done. No rule of the stations could help, as none of them knew of the change.

**The fix.** `repeatRosterChange` runs the command again if a snapshot has left no station with the change, and only then. The snapshot still strikes at the same moment.
With that put into 84880ec3, seed 225 has the same history until 55.68 s, and passes. `TestRetirement_isRepeatedIfASnapshotUndoesItUntold` plays the case without dice.
