# Reads of a collected merge exited 3 for ever

**Found by** the recorder of clients' requests.

**How it showed.** Once a root that `merge` had printed was collected, every peer but its maker said that too few stations answer. All had.

**Cause.** A root counts as collected when most witnesses say so, and they had never had this one.

**Fix.** A merge that nobody retains is collected if most witnesses have collected a root under it. Its [alias](merge-root-needs-its-station.md) names those, also when its maker is gone.

**Test.** `TestMerge_IsCollectedOnEveryPeer`.
