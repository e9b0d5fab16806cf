# A starved `repair` exits late

**Found by** `TestAStationsRepairOfWhatIsLostForGoodEndsInTime`, which failed in 2 of 60 runs [on a busy machine](shore-tests-on-a-busy-machine.md).

**How it showed.** With a timeout of 3 s, a repair of what was lost for good took 4.7 and 5.0 s. A pause of 0.6 s after each of its first two waits makes it 4.7 s.

**Cause.** Its three waits took all the 3.5 s that the clock allows, and the work between them is not on the clock.
The last, for the rebuild's commits, went on asking stations that had denied having them.

**Fix.** Once a repair has got nowhere for its timeout, local work included, the rebuild stops waiting for what everyone in reach denies having.
Its waits keep their limits, so it has as long as before to fetch what somebody does have. The test is unchanged, and passes with those pauses.

**Still open.** Local work can't be cut short. With that timeout, about 2.2 s of it now fit, where 1 s did. More still makes the exit late.
The repair that took over 90 s after a total loss was not traced.

**Tests.** `TestRepair_EndsInTimeWithWorkBetweenItsWaits`, `TestARebuildThatGetsSomewhereGoesOnWaiting`, `TestKnownBugAStarvedRepairExitsLate`.
