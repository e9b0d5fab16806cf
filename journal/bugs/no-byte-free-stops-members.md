# With no byte free, `members` failed

Covers K95 and K96. **Found by** the attempts to break [an earlier fix](members-gives-old-names-and-revocations.md#still-open).

**How it showed.** `members` exited 1 on a full peer once there was a new name, shared tag or revocation. With one of three stations full and one down, it failed everywhere.

**Cause.** Names were read by an exchange in which both sides had to save all that was new to them.

**Fix.** A peer holds the names that it can't save in memory, only to show them: no vote or acknowledgement counts them. A witness that refuses news is asked again without any. A boat's roster [may lag too](no-byte-free-stops-gc-and-release.md).

**Tests.** `TestMembers_withNoByteFree`, `TestMembers_withAFullWitnessAndOneThatIsDown`, `TestWithNoByteFree_ABoatListsHandsOverAndFreesItself`.

**A station's roster.** A station must save a roster before it goes by it, as others rely on that. It now takes a part of its ballast
for that: `TestWithNoByteFree_AStationTakesAChangedRoster`. If the disk is filled again and again, that ends once half of the ballast is used.
