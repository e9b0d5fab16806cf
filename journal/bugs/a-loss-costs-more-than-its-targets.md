# A loss costs more than its targets

**Open.** The simulator's tests of losses ask for less than the targets, and excuse two things that they once didn't. `TestKnownBugALossCostsMoreThanItsTargets` in `test/sim` asks for all four.
None loses a commit or gives a wrong answer. For the first three no fix was tried, as each would be work on speed in the sequencer; [recovering-from-a-loss.md](../recovering-from-a-loss.md) has what was done before.

| Case | Target | At 3d70ca8 | Cause |
|---|---|---|---|
| A station falls silent | Calls take at most 8 s longer | At 48 moments, small calls up to 11.5 s, and large ones up to 17.6 | After 4.5 s of silence its share must still be built again |
| A site is cut off | Its calls end within 30 s of the heal | Up to 37.6 s | Its commits are settled again behind the calls that came meanwhile |
| A builder is lost | No epoch fails | A small one does in 3 losses of 240, and its calls are offered again | It needs a segment that is on one disk so far, and doesn't wait for a replay |
| The roster changes | An epoch is let go of only when its segments are on two disks | Sooner in 19 seeds of 600. If that builder is then lost, the commits are replayed | A station doesn't say by which roster it has its share |

At 48 moments in place of six, four of the nine cases of `TestWhatALostSequencerCosts` also exceed their own limits for small calls, by up to 2.1 s.

**What was tried for the last.** At a change of roster, the sequencer forgot how far each station's copies had come. The simulator still showed the fault, as it should: a station may report by the old roster
after the sequencer has the new one. The cure is to name the roster in that report, which changes the shore's protocol for a fault that only costs time. It was not made.

## Since benching
[Benching](../benching.md) narrowed the first two, which stay open. A silent station costs a small call up to 5 s, and a large one up to 10.9 s: over 8 at two of the 48 moments.
Its sorting, documents and indexes are made again one after the other. A site's calls end up to 32.6 s after the heal, at 12 moments.

The third is closed: no epoch failed in 3,456 losses (`TestLostBuilder_failsNoEpoch` with `-loss-seeds 8`).

So is the last. A station names the roster by which it has its share, and the checkpoint counts only the sequencer's own. Every seed checks that, by the sequencer's
roster, as a newer one may be beyond a split. `TestCheckpoint_outlastsAChangeOfRoster` has the known bug's seeds.
