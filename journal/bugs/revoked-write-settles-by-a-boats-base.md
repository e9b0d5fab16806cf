# A revoked member's commit settled by way of a boat's base

**Found by** the tests of the operator's tools, at `8c1e1ecc`.

**How it showed.** A boat that wrote nothing carried the commit to two revoked stations. At its next call a current station took it, and `sync` named nothing.

**Cause.** Stations fetch what they lack of a caller's base from any boat in port. They can't refuse by author there: after a restore, that would lose the base of every boat that holds a commit of someone who was revoked later.

**Fix.** The boat can tell the two apart. It offers no revoked member's run that lies between its last fresh root and a revoked station's, unless a current member's commit aboard builds on it. Nor does it offer what it has set aside.
The base then counts as lost, and the way back sets those commits aside. Any that settle all the same are named by `sync`, so a request that overtakes the roster lets nothing in unsaid.
That list may have a commit which had settled before the revocation.

**Test.** `TestRevoke_ABoatsBaseBringsNoRevokedCommitUnsaid`.
