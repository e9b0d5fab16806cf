# A replay did the work of an epoch that was slow to make its segments again

**Found by** the tests under load: `TestALostBuildersShareIsBuiltAgain…` replayed 140 segments, 15 s after their builders were lost.

**Cause.** A small replay waited 8 s for an epoch that was making lost segments again, however that moved. The data was right, but the work was done twice.

**Fix.** It waits while a small epoch moves. One that has lacked old segments still gets 8 s, as only the replay may be able to make those.

**Cost.** A small replay can wait for as long as such epochs take, which have at most 65,536 edits each.

**Test.** The sequencer's scenario `slow-remake`.
