# After a restart of all stations, segments that exist are made again

**Still open.** Only work is lost: answers were right, and `verify --all-copies` passed each time.

**How it showed.** Twelve stations were stopped as a call of 4,000 edits returned, and started within 60 ms. In 11 of 14 restarts, segments that their builders still had were searched for or replayed. Promise 64.

**Cause.** `Locate` in `custody/replay.go` doesn't ask a station that has failed lately, as a silent one would cost each replay 5 s. One that started a moment later has just failed to answer a dial.

**What was tried.** It also asked those that were connected and owed no answer. One restart in eight then had a replay. That was taken out, as a paused station can look the same, and there was no time to try that under faults.

**Test.** `TestKnownBugAStationThatHasJustStartedIsNotAskedForItsSegments`.
