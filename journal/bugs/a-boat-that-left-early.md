# A boat left a station that it had not pinged

**Found by** `make test`, twice, under the race detector.

**How it showed.** In `TestAStationIsGivenTimeToHearALongListOfRuns` the boat should wait seven seconds for its station, and settled at another. 180 runs on four cores passed.
With the process stopped now and then, 8 of 8 failed, each within 1.7 s of the call's start.

**Cause.** A boat leaves a station that has owed an answer for a second, if another answers. That second began when the stream was opened, and went by the clock.
But the link sends its first ping only after four of its ticks, which is about a second too, and later if the boat is starved. So a station that had nothing to say yet
had a moment to answer, or was never asked. The call went on elsewhere, and nothing was lost.

**Fix.** The boat pings once an answer is overdue, unless a ping is out already. It counts the second from then, in its own looks, and so leaves out time for which it stood still.

**Test.** `TestABoatThatStoodStillStaysWithItsStation` failed 5 times of 5 before. The older test is unchanged. With the same stops, its boat deserted in none of 8 runs.
Three of those failed by the sync's own timeout instead: the process was stopped for six parts in seven, and the station's seven seconds grew with that.

**Cost.** One more ping if a station is slow to begin a call. A boat leaves a silent station up to a quarter of a second later.
