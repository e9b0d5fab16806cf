# After a restore, `sync` waited a timeout for each lost root

**Found by** the tests of the operator's tools.

**How it showed.** With twelve lost roots under a tag, a `sync` took 185 s.

**Cause.** The search for a base used `locate`, which goes on asking for an unknown root, as the boat that knows it may be between two stations.

**Fix.** One station is asked after 256 roots at once. If it is wrong, the claim that follows says so. The reproduction's `sync` takes 5 s, and took 50.

**Test.** `TestRestore_lostRootsAreNotSoughtOneByOne`.
