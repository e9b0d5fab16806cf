# A witness from a snapshot makes a stale root fresh

Covers `witness-from-a-snapshot-says-fresh`. **It is only partly fixed.**

**How it showed.** One witness of three came back with an old folder and the memo of that time, while the root's other witness was down. It voted at once.

**What is fixed.** A memo names the inode of its own file, and each write makes a new one. So one that is put back from a backup or an archive proves nothing
(`TestAMemoThatWasCopiedBackProvesNothing`). That is the reproduction's case. It costs a `stat`.

A snapshot of a machine's memory brings back the very file, or the running process. Two things give that away, and the station then catches up as after a reboot.
- **Its clock is put right.** The wall clock less the machine's running time stays the same while a process is paused, but jumps by the snapshot's age. The memo has that difference, and it is checked
  at each start, and before each ballot and each use of the head (`TestAMemoFromBeforeAJumpOfTheClockProvesNothing`, `TestARunningWitnessBeginsALifeWhenTheClockJumpsForward`).
  The cost is that any jump forward of over 30 s, or a suspension as long, counts as a reboot. The memo has a new field.
- **Others have heard from it since.** A witness that votes counts its life's number up every 10 s, and votes spread the numbers. Whoever knows a later one strikes out its ballot, and tells it
  (the last scenario in `lives`). The cost is a rare second vote, when a ballot is overtaken by news of the next number.

**What is not.** A snapshot that no witness in reach has heard beyond, on a machine whose clock has yet to be put right (`TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent`).
The two halves of promise 10 then can't both hold. Take two histories of witnesses A, B and C, with C down at first:

1. A snapshot of A is taken. A and B call a root fresh, as they must with one down. B goes down, A is resumed from the snapshot, and C returns.
2. A is paused at that same moment, with its clock. No root is settled. B goes down, A goes on, and C returns.

A and C have the same bytes in both, in memory too, and hear the same. `fresh` is promised in the second, and false in the first.

| Tried | Why not |
|---|---|
| Never trusting a memo | A resumed process doesn't read it. And no root would be fresh after a restart with others down |
| Doubting when its connections have died, or after a gap in its own running | The pause in the second history does both |
| Majorities that share two witnesses | Sound against one snapshot, but it takes four of five, so `fresh` would be false with two stations or a site down |
| The hypervisor's generation counter | It is the one thing that differs, but only some machines have it, and Linux gives programs no lasting way to read it |

Restart a machine that was resumed from a snapshot before it rejoins the network. That loses its memo, and it catches up.

## Attempts to break it

The test fails without the check of the inode. The argument was gone through again, and holds for five witnesses too, with two down.
Lives don't help there, as C hears of none in either history, and neither does anything that B tells C, as C is down throughout.

With three of five stations up, six boats made 7,500 calls in 65 s, while the lives were counted up. All were fresh.

## What the check of the clock costs

With one of three stations down, the other two were started again with their clocks 100 s further on. Calls exited 3 until the third was retired, where promises 15 and 25 say that they go on
(`TestKnownBugAJumpOfTheClockStopsAStationWhileAnotherIsDown`). Let A's clock be put right in the first history above, and step it in the second: A and C again have the same bytes and hear the same.
So either a stale root is fresh in the one, or calls wait in the other. Waiting costs only time, so the check stays.
A connection that outlives the jump proves nothing either, as C may have been paused with it open.
With the check taken out for a trial, that test passed, and `TestAMemoFromBeforeAJumpOfTheClockProvesNothing` got a fresh root that lacked an earlier one's commit.

## Since then
A jump of the clock [no longer stops a station](clock-jump-stops-a-station.md). Six witnesses withstand one snapshot. With fewer it remains. See [limits-of-freshness.md](../limits-of-freshness.md).
