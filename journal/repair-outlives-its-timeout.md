# `repair` ran on long after its timeout

Covers `repair-outlives-its-timeout`.

**How it showed.** With 300 roots and some segments on no station, `repair --timeout 2s` was still running after 92 s, and had rebuilt one root at most.

**Cause.** Replays started from [bases that only seemed whole](returned-roots-are-not-replayed.md), and each failed after 20 s. Nothing counted that time, and each rebuild was followed by a whole pass.

**Fix.** The bases are now whole. Besides, replays that fail use up the caller's timeout, all together. A root whose replay fails is rebuilt at once, and the next is replayed from it, or rebuilt if no time is left.
All the rest of a repair's time then goes on roots that it restores. In the reproduction, that is 293 roots in 25 s.

**Test.** `TestReplaysThatFailUseUpTheTimeoutOfARepair` in `internal/station/custody`.

**Cost.** A station can't tell a slow replay from a stuck one. So a `--timeout` that is shorter than a replay makes `repair` rebuild from all commits. Without the flag it waits for each replay.

## On a station that heard nobody
**How it showed.** Just after a station was cut off, `repair --timeout 2s` took 22 s to exit 3.

**Cause.** A station's repair makes a dozen waits, as those are how it finds what to rebuild, and each had the whole timeout. It also queued behind the station's own pass, whose questions to others looked like local work.

**Fix.** It first asks the record keepers for any answer. If its whole timeout passes without one, each later wait gets 50 ms, and so does the queue. It can still rebuild from the commits on its own disk. A survey for lost segments now shows as a wait. That case takes 2.1 s.

**Test.** `TestARepairOnAStationThatIsCutOffDoesNotQueueBehindAPass` in `internal/station/custody` shows the queue. The shorter waits were checked only with real processes.

**Cost.** One round trip. The waits still add up on a station that hears some others, and lacks what none of them has.
