# After a restart of all stations, segments that existed were made again

**How it showed.** Twelve stations were stopped as a call of 4,000 edits returned, and started within 60 ms. In 11 of 14 restarts, segments that their builders still had were searched for or replayed. Promise 64.
Only work was lost: answers were right, and `verify --all-copies` passed each time.

**Cause.** `Locate` in `custody/replay.go` didn't ask a station that had failed lately, as a silent one would cost each replay 5 s. One that started a moment later had just failed to answer a dial, or had not started at all.

**Fix.** A custodian takes two more steps before it asks for a replay or searches, while some segment has not been found. The sequencer's own surveys, which come one after another, still ask no station that is down
(`TestASurveyForLostSegmentsAsksNoStationThatIsDown`, which the first form of this fix broke).
- For its first 3 s, a station keeps asking those that have not answered.
- At any time, it also asks one that has failed lately if that was heard from within 5 s, and is not behind with an answer. A paused station fails that test by the time that it has missed a ping.

An earlier try asked all that were connected. That left one restart in eight with a replay, and a paused station can keep an idle connection.

**Test.** `TestAStationThatHasJustStartedIsAskedForItsSegments`. Its first half is the known bug's test, with the same check. It fails without the fix.
With twelve processes at a load of 50 to 80, five of eight restarts had a replay before, and none of 16 had a replay or a search after.

**Cost.** A station that starts while a segment's only holder is really down has it replayed up to 3 s later, and dials the missing stations up to 20 times meanwhile. No format changes.
A holder that starts later than that is like any station that is down: its segments are made again rather than waited for.
