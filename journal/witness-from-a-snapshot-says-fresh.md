# A witness from a snapshot makes a stale root fresh

Covers `witness-from-a-snapshot-says-fresh`. **It is only partly fixed.**

**How it showed.** One witness of three came back with an old folder and the memo of that time, while the root's other witness was down. It voted at once.

**What is fixed.** A memo names the inode of its own file, and each write makes a new one. So one that is put back from a backup or an archive proves nothing
(`TestAMemoThatWasCopiedBackProvesNothing`). That is the reproduction's case. It costs a `stat`.

**What is not.** A snapshot of a machine's memory brings back the very file, or the running process (`TestKnownBugAWitnessResumedWithItsMemoryPassesForCurrent`).
The two halves of promise 10 then can't both hold. Take two histories of witnesses A, B and C, with C down at first:

1. A snapshot of A is taken. A and B call a root fresh, as they must with one down. B goes down, A is resumed from the snapshot, and C returns.
2. A is paused at that same moment. No root is settled. B goes down, A goes on, and C returns.

A and C have the same bytes in both, in memory too, and hear the same. `fresh` is promised in the second, and false in the first.

| Tried | Why not |
|---|---|
| Never trusting a memo | A resumed process doesn't read it. And no root would be fresh after a restart with others down |
| Doubting after a jump of the clock | The pause in the second history jumps as far, and a resumed clock may not jump at all |
| Majorities that share two witnesses | Sound against one snapshot, but it takes four of five, so `fresh` would be false with two stations or a site down |
| The hypervisor's generation counter | It is the one thing that differs, but only some machines have it, and Linux gives programs no lasting way to read it |

Restart a machine that was resumed from a snapshot before it rejoins the network. That loses its memo, and it catches up.

## Attempts to break it

The test fails without the check of the inode. The argument was gone through again, and holds for five witnesses too, with two down.
Lives don't help, as none begins in either history, and neither does anything that B tells C, as C is down throughout.
