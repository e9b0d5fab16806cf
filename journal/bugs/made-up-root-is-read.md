# A query read a root that a member had made up

**Found by** the attacks on roots and reads.

**How it showed.** A boat named a root with the newest log over an older tree. A query by that hash, or by a tag of it, gave the false records.

**Cause.** Finding a root by its hash proved only that some peer had it. [Three earlier tries](verify-passes-a-made-up-root.md#still-open) failed on the true root whose last copy is on a boat,
with no station and no commits in reach: "to the reader that boat's answers are those of a forger". That was wrong in one thing. The honest boat has the station's signature, from the call that gave it the root. It only never showed it.

**Fix.** An answer about a settled root carries a station's attestation. A station signs its own answers, and a boat passes on what it was given. A root that has none is settled again from its commits,
in `Resolve`, which every use of a named root goes through. If that gives another root, the command fails. If the commits are out of reach, it exits 3. `merge` still gives the root of the true commits.

**Cost.** About 140 bytes in such an answer. Reading another peer's `merge` repeats that merge, once in each process, and so needs its commits and the leaves that they touch.
A true root is refused if no station in reach knows it, its commits are out of reach, and its attestation is missing or is that of a station which has since been revoked.

**Tests.** `TestMadeUpRoot` has six forgeries. `TestANeighboursRootsAreReadAtSea` has the true root that the earlier tries refused.
