# A shared tag that was made again died with its member

**Found by** the tests of the operator's tools.

**How it showed.** A boat brought a shared tag's root back after a restore. Once it was revoked, or had deleted its own tag, the root was collected, though the tag was still listed.

**Cause.** Such a root is only an alias and a base, and both were kept by that member's claim.

**Fix.** A station that has a shared tag, no such root and a true alias for it keeps that alias as nobody's. Those spread to all stations, like a retired station's. Its base counts as tagged for as long as the shared tag stands. Each collection looks first, so aliases from before the fix are taken over too.

**Test.** `TestRestore_aRemadeSharedTagOutlivesItsClaim`.
