# On a full disk, or under a second bad sector, a collection dropped kept data

**Found by** the attempts to break [the fix for one bad sector](a-bad-sector-during-gc-drops-kept-data.md) (K15 and K16).

**How it showed.** Once the sector could be read again, the kept area still could not.

**Cause.** A boat spared only the chunks that it had at its first bad sector, and none on a full disk.

**Fix.** `store/spared` now lists the bad places, and a new one spares all that is aboard by then. The cache stays bounded between failures.

On a full disk, it was held that nothing tells garbage from what lies under the node. But the node's parent has its span, and a leaf has its keys. So such a collection reads each chunk before it drops it. It spares the leaves in those spans, and all that is no leaf.
That first version still failed, as an unreadable leaf can be what locates the record under a pending edit. So leaves with such an id, or with taxa, stay too.

**Cost.** That collection reads all that it drops. If the bad place is the root or its top node, it frees next to nothing until `repair` has run in port. Each new bad place can keep one more cache's worth.

**Test.** `TestBadSector_OnAFullDiskCostsNoKeptData`, `TestBadSector_OnlyWhatMayBeUnseenIsSparedByContent`, `TestBadSector_ASecondOneCostsNoNewerData`.
