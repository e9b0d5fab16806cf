# Commits that were swapped during a sync never got ashore

**Found by** the tests of `d98252e2`, in the part named *guards*.

**How it showed.** A current member's commits built on a revoked boat's, and reached their carrier during its port call. Every later sync exited 0 and
still carried them.

**Cause.** The call had listed only the revoked boat's run, which was refused and dropped. Only what pending commits build on was spared.

**Fix.** What carried commits build on stays too, and a run that was set aside comes back when such a commit arrives. See
[the design](../revocation.md).

**Test.** `TestRevoke_KeepsWhatACarriedCommitBuildsOn`.
