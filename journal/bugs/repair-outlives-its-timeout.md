# `repair` ran on long after its timeout

Covers `repair-outlives-its-timeout`.

**How it showed.** With 300 roots and some segments on no station, `repair --timeout 2s` was still running after 92 s, and had rebuilt one root at most.

**Cause.** Replays started from [bases that only seemed whole](returned-roots-are-not-replayed.md), and each failed after 20 s. Nothing counted that time, and each rebuild was followed by a whole pass.

**Fix.** The bases are now whole. Besides, replays that fail use up the caller's timeout, all together. A root whose replay fails is rebuilt at once, and the next is replayed from it, or rebuilt if no time is left.
All the rest of a repair's time then goes on roots that it restores. In the reproduction, that is 293 roots in 25 s.

**Test.** `TestReplaysThatFailUseUpTheTimeoutOfARepair` in `internal/station/custody`.

**Cost.** A station can't tell a slow replay from a stuck one. So a `--timeout` that is shorter than a replay makes `repair` rebuild from all commits. Without the flag it waits for each replay.

## On a station that was cut off
Covers `repair-waits-outside-its-timeout`.

**How it showed.** Just after an epoch, `repair --timeout 2s` on a station that heard nobody exited 3 after 21.6 s, and behind another repair after 5.7 s.

**Cause.** A station's repair sits out one wait after another, as that is how it finds what is lost. And its questions to all stations have limits of their own, which a queue took for local work.

**Fix.** Those questions, all dials, and a wait for the copier while no station is heard now show as waits (`op.Waiting`). A repair ends once it has only waited for its timeout, while most witnesses were silent (`op.EndIfStuck`). It could not have succeeded without them.

**Test.** `TestWorkThatOnlyWaitsEndsByItsTimeoutIfThatIsHopeless` in `internal/op`.

**Cost.** Such a repair may end before it has mended what it could have alone. A longer timeout, or the station's own upkeep, does that.

**An attempt to break it** succeeded. An advance took only 50 ms off the time lost, so with most witnesses silent, a repair that was fetching slowly from the rest was cut off.
An advance now clears that time. Test: `TestWorkThatIsSlowButMovingIsNotStuck`.
