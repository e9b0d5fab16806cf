# An only station denied a root that a boat had made

Found by the check of the promises.

**How it showed.** While no boat was in touch, an atlas's only station said "there is no root", exit 2, of a root that a boat had returned. Once the boat had called, it read that root.

**Cause.** To have nobody to ask was taken for knowing all roots.

**Fix.** It denies a root only if it has noted the join of no other member that may write. Otherwise it exits 3, at once, as it still has nobody to ask.

**Test.** `TestAnOnlyStationDeniesARootOnlyIfNoOtherWriterHasJoined`.

**Cost.** Once a boat has joined, a mistyped root exits 3 there, as in any larger fleet.
