# One test erased the restart markers of all the others

**Found by** `make test`.

**How it showed.** Two tests each failed once, and never when they ran alone. In `TestFalseUncopiedEpochsMakeNoRoot` a restarted station waited for two witnesses that never answer.
In `TestFewerWitnessesCatchUpWithTheEarlierOnes` a sync was not fresh although all witnesses had caught up.

**Cause.** Opening a folder removes the notes in `/dev/shm` that are three weeks old. It went by the clock that dates commits, which only tests can replace.
`TestKnownBugABoatWinsEveryConflictByItsDates` puts that 50 years ahead. So it removed every restart marker and writer's note of that user, in all processes.
A station that was stopped at that moment, or stopped before its next vote, came back as from a reboot, and rightly doubted its disk.

Removing one station's marker gives each test the very failure that was seen, at the first try. Without that they passed 140 and 5 times, on one or two cores.
The earlier guess, that `resumeLife` is cut short, can't apply: a station that starts to serve gives it a context that ends only with the station.

**Fix.** The notes' age goes by the system's clock, which also dates them. Users' peers always had that one.

**Test.** `TestAPeerThatDatesItsCommitsAheadLeavesOthersNotes`. The two that failed are unchanged.
