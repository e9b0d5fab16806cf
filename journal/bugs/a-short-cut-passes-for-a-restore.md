# A short cut passed for a restore

Found by the test of the shore.

**How it showed.** The partner was cut off between its signature and the vote, and a boat brought it that root. The whole fleet asked to accept a loss.

**Cause.** That a signer didn't know a root was taken for proof of a rollback. But it signs before it is told.

**Fix.** A boat gets a root only once two stations have it. So it is proof only if all stations deny it, or all but one that is away.

**Cost.** With two stations away, a boat no longer shows up a rollback. The signer still catches up again, so it answers nothing until the cut heals.

**Test.** `TestASignerThatHasMissedTheVoteRaisesNoDoubt`.
