# A wrong clock fixed a last call for good

**Found by** power cuts and clocks.

**How it showed.** `members` went on giving a date in the future, however often that member called.

**Cause.** The greatest time won, and was saved.

**Fix.** A saved time that lies ahead gives way to any news of its member, on boats and on witnesses. To bound times by
the present would let the reader's wrong clock spoil right ones.

**Test.** `TestALastCallInTheFutureGivesWayToTheNext`.
