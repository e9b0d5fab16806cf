# An interrupted `tag --share` took its name much later

Found by the test of the shore.

**How it showed.** Its root was collected. The next member to ask for the name completed the old proposal, got exit 2, and left a tag that nobody could read.

**Cause.** The best saved proposal was completed, however old, and a proposal retains nothing.

**Fix.** A proposal whose root has been collected is passed over. Had it become a tag that most witnesses knew, they would have kept the root.

**Cost.** None. Until then, the interrupted command may still take effect, as its error says.

**Test.** `TestAnInterruptedShareHoldsItsNameOnlyWhileItsRootIsRetained`.
