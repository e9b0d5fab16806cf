# A segment that was built in part was not made again

**Found by** the tests under load: `TestALostBuildersShareIsBuiltAgainAfterItsRootsWereReturned` failed so in 7 of 135 raced runs.

**How it showed.** Two builders were lost before their segments were copied, and commits were replayed for 1 to 9 segments, although the sequencer still had
their epochs. The data was right, but a replay is dearer.

**Cause.** A side that has no custodian of a segment builds it only in part, and leaves the whole copy to the other side. But its lead took a share for safe as long
as its own builder was in reach, even if that had only a part. The other side's lead makes nothing again once the epoch is sealed.

A second cause was found by reading. A builder went by the old segment, which all the pieces of a split share. If one piece was ordered in part, it built
the others in part too, and its lead took those for whole.

**Fix.** The other side already names its builders of such segments. When one of them is out of reach, the sequencer has the share built again, whole
(`loseParts` in `assembler/twin.go`). That is called off if the builder comes back. And a builder fetches an old segment in part only if all its tasks that start from it were ordered so.

**Cost.** One lost station can now cost some small shares of the epochs that are not yet copied. A stand-in fetches a segment that splits whole.

**What is left.** If the two leads saw the stations differently, the other side may not have named its builder. Such a segment is still replayed. So is one whose builder
is lost between its work and the seal, if the epoch is published before the next tick and no other news of a station comes.

**Tests.** The last four steps of the assembler's scenario `twins`, and `TestJob_BuildsWholeWhatItWasNotOrderedInPart`. Each fails without its half of the fix.
