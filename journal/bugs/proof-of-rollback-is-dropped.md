# A boat's proof of a rollback was dropped if one station was down

**Found by** the tests of [the proof of a forgotten root](forgotten-root-goes-unnoticed.md).

**Cause.** Every station had to deny the root. The call then made the same root again, and syncs stayed `fresh` without a later one.

**Fix.** A witness that has signed the root, and has caught up without it from others that rebooted too, needs nobody's denial.
If the signer is no witness, all must still answer.

**Test.** `TestDisksThatWereRolledBackAreShownUpWhileAStationIsDown`.
