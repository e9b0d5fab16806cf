# A boat that had lost its pack answered from the empty root

**Found by** the tests of disks.

**How it showed.** At sea, without its only pack, a boat printed 0 records with exit 0, and listed nothing as pending. The day's file, imported again, then undid the crew's corrections.

**Cause.** A store without a head was taken for a new one. If an earlier note of the head was left, that was taken for the last.

**Options.**

| Option | Why not, or why |
|---|---|
| Refuse reads after any loss of notes, until a sync | One lost sector with an unimportant note would blind a boat for the rest of its voyage. Puts would build on the empty root, and conflict with the crew's own earlier ones |
| Work the head out from the spares | There are none once all has settled, and they don't say which root the boat had moved to |
| **Keep a copy of the head's note** | Chosen. The boat has the head that it had, so nothing needs a special case: a read finds chunks missing, and fetches them or exits 3 |

**Fix.** `store/head.copy` follows each saved head, and the later of the two counts. If both are gone from a folder that had joined, `head-lost` is set: whatever uses the head then syncs first, and exits 3 if it can't, or if the boat serves with `--sync manual`.

A wrong guess: with the head back, the opening waited over a minute for a station. The note that the folder's upgrade was done had gone with the pack, and the upgrade read the head's root. A boat's upgrade now waits only as long as a swap does.

**Cost.** One more small file and fsync whenever a boat's head is saved, which a small commit doesn't do.

**Tests.** `TestLostHead_isNoEmptyAtlas`, `TestLostHead_isNoEarlierOne` and `TestLostHead_ofAnEmptiedBoatThatSyncsByHand` in `test/e2e/repair`.
