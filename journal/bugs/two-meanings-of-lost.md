# A custodian and the sequencer decided apart what is lost

**Found by** reading the code.

**Cause.** A custodian's survey left out stations on thin links, and also asked those that had failed lately but were talking. The sequencer's skipped every station that seemed down.
So one missed ping made it replay segments that were there to be fetched.

**Fix.** Both use `Survey.locate`. That a station seems down only puts it last. The sequencer still leaves out those that others can't dial, as their segments are of no use to the asker.

Two other functions have "lost" in their names, and stay. The sequencer's `isLost` only starts work early that a survey would ask for.
Custody's wants more evidence than a survey, as it allows a rebuild from all commits. None of them gives up a commit.

**Test.** `TestSurvey_asksAStationThatOnlySeemsDown`. `TestASurveyForLostSegmentsAsksNoStationThatIsDown` is meant to show that no survey waits for a silent station,
but its stations were only marked as down, and answered. They are now silent.

## The sequencer's waits
Each was read for its deadline. Those that ended in silence now log what they had waited for.

| Wait | Ends | Logs |
|---|---|---|
| A plan, division, assembly or comparison, for data | After 5 s without any | "an epoch failed", or "can't compare" |
| A share, for rows that are made again or for its base | With the shares that make those, which have their own | "a share is done again" |
| A share, for old segments | After 10 s in which no lost segment that may help is being made; [20 s for all epochs together](calls-wait-for-others-lost-segments.md) | "large calls are getting nowhere" |
| Small calls, for another's old segments | After 5 s | "some small calls wait for an old segment" |
| A replay, for published epochs | After 8 s in which they stand still | "a replay waits no longer" |
| A published epoch, for its copies | After three minutes | "a published epoch is let go of" |

A fleet of 100 or more adds 15 s to the timeouts for silence. A large epoch has no fixed limit while the replay that it needs is moving: ending it would only throw work away.
