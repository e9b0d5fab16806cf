# After a crash, the stations never heard of a `merge` made at sea

**Found by** the tests of power cuts and clocks.

**How it showed.** A boat printed a merged root and was killed. After its next sync no other member could read that root.

**Cause.** The note that the stations have yet to be told was not synced, and nothing makes it again.

**Fix.** It is synced before the root is returned.

**Cost.** One more fsync for a `merge`.

**Test.** `TestMerge_IsToldAshoreAfterAKill`.
