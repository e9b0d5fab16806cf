# Reads of a collected merge exited 3 for ever

**Found by** the recorder of clients' requests.

**How it showed.** Once a root that `merge` had printed was collected, every peer but its maker said that too few stations answer. All had.

**Cause.** A root counts as collected when most witnesses say so, and they had never had this one.

**Fix.** Every station now has the merge's [alias](merge-root-needs-its-station.md). That expires after a retention period, or with a root under it, and most witnesses' expired aliases say that the merge is collected.
For one without an alias, such as an earlier build's, it is enough that most have collected a root under it.

At first aliases did not expire. A merge over the empty root, or a tagged one, was then made again for ever, and never collected.

**Still open.** Others exit 3 for a collected merge of both branches of a fork, and for one without an alias whose bases are retained.

**Test.** `TestMerge_IsCollectedOnEveryPeer`.
