# Two undone removals left a field empty

**Found by** a trial of the fixes.

**How it showed.** One boat unset a count, while another put the record without it. The unset was reverted and then the put, and the
count did not come back. The second revert listed it. In the other order it came back.

**Cause.** A patch was left alone if a concurrent whole write had replaced its row and lacked the field. So the first revert wrote
nothing, and the second put the count behind an unset that still stood.

**Still open.** [We tried](../trials/undone-unset.patch) taking such an unset back, with the value that it removed waiting behind the new row. That lost the value if the later row was an import,
as `TestUndoingAnUnsetLeavesAFieldThatALaterImportLacksToo` showed, and a redo of the unset did nothing in silence. So it was undone.

**What failed.** To take back any patch in that way, and not only an unset, broke [the law "apart"](../laws-of-undoing.md) in three commands:
an import, a patch of a new field, and another import. So a patch that sets a value is still left alone there, and listed.

**The trial's cost.** 4,000 histories with unsets and rows that lack the field were judged by the laws other than "whole". They broke "order" 10 times
before and after, and "apart, listed" 48 times before and 50 after. Those two are known to be broken.

**Test.** `TestKnownBugUndosOfAnUnsetAndAConcurrentPutLeaveTheFieldEmpty`.
