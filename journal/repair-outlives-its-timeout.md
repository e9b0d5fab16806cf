# `repair` ran on long after its timeout

Covers `repair-outlives-its-timeout`.

**How it showed.** With 300 roots and some segments on no station, `repair --timeout 2s` was still running after 92 s, and had rebuilt one root at most.

**Cause.** Replays started from [bases that only seemed whole](returned-roots-are-not-replayed.md), and each failed after 20 s. Nothing counted that time, and each rebuild was followed by a whole pass.

**Fix.** The bases are now whole. Besides, replays that fail use up the caller's timeout, all together. A root whose replay fails is rebuilt at once, and the next is replayed from it, or rebuilt if no time is left.
All the rest of a repair's time then goes on roots that it restores. In the reproduction, that is 293 roots in 25 s.

**Test.** `TestReplaysThatFailUseUpTheTimeoutOfARepair` in `internal/station/custody`.

**Cost.** A station can't tell a slow replay from a stuck one. So a `--timeout` that is shorter than a replay makes `repair` rebuild from all commits. Without the flag it waits for each replay.
