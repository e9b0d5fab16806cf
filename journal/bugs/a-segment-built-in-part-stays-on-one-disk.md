# A segment that was built in part stayed on one disk

**Found by** the tests under load: `TestNewSegmentsGetASecondCopy…/noticed_only_afterwards` failed in three of four processes, within ten raced runs each.

**How it showed.** With two custodians down, a new segment was whole only on the third, for as long as they stayed away. A fourth station had its top node.
The commits were safe, so a loss of that disk would have cost a replay.

**Cause.** A side with no custodian builds a small change only in part, if the other side has two sound custodians. One of those may be down unnoticed,
or be lost before it has copied. [A stand-in](a-stand-in-misses-segments.md) looks only once, a second after the root, so nobody made the second copy.

**Fix.** A station remembers for a minute what it has built in part. If one of those segments is left with one custodian, it fetches the rest (`custody/standby.go`).

**Passed over.** Having every stand-in look again at each loss would copy all that is recent, though the lost stations mostly have it. Counting only attached stations
as sound would have passed the test, but not helped after a loss of power.

**Cost.** After a second custodian's loss, the last minute's segments of that kind are fetched, behind calls. A builder that restarts within that minute forgets them.

**Tests.** That one, unchanged, and `TestASegmentThatWasBuiltInPartIsCompletedWhenTwoOfItsCustodiansAreLost`.
