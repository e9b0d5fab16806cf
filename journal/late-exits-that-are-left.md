# Late exits that are left

**How it showed.** In [the check of the promises](promise-checker.md), at dd814fc, some commands exited 3 long after their `--timeout` (promise 14). That is allowed after real progress.
The verdicts below come from the records of those runs, a trace of each command's waits where there was one, and the code. No run was repeated, and no fix has been tried. Only time is lost.

| Command | Seed | Took | Verdict |
|---|---|---|---|
| `revert` | 736 | 7.0 s for 2 s | A bug, although its first 2.5 s ended in progress |
| `log -n 7 --root` | 741, 744 | 5.5 s for 3 s, 8.9 s for 5 s | A bug. The second has no trace |
| `verify --all-copies` | 741 | 11.8 s for 3 s, 3.1 s for 1 s | Not decided. The code has a bug that fits |
| `gc` | 741 | 5.6 s for 2 s | Not decided. Probably progress |

## `revert` and `log`: a search that waits for silent peers
**`revert`** ran on a station while two boats were cut off. It got chunks at 2.0 s, and last learned something at 2.5 s, so it had until 6.0 s.
From 2.0 s on, three searches for a root took 1.0 s each, and the last two brought nothing new. A fetch then had the whole 2 s, and failed.
One second is `retainerTimeout`, for which a station looks for a peer that retains a root which most witnesses have collected.

**`log`** named a boat's merge, on a station with a bad link. In seed 741 it knew what the root was after 0.01 s, and the search went on until 2.76 s. A fetch then had 2.75 s, and failed.
Seed 744 also named a boat's merge, with a station paused. Its error is that of the second search in `DB.Resolve`, so it looks like [the two searches that are known](calls-at-collected-roots-end-late.md#still-open).

**Cause.** `Exchange.Locate` succeeds if anybody has said what the root is, even the station itself, and however long it then waited for the others. A wait that succeeds clears the command's debt (`Patience.End`).
`DB.locate` charges at most a quarter of the timeout back, or 0.5 s if that is more, and `askVerdict` nothing. So each search renews the timeout, and a command can make several.

**The fix to try.** Have `locate` note when it last heard something new. `Locate` then charges the time since, and leaves the debt as it was if nothing was new. Keep a root's verdict for the rest of the command, so that it is sought once.
The risk is that a read which now succeeds beside one silent peer has too little time left for its fetch.

**Test.** `TestKnownBugSearchesThatWaitForASilentPeerAreNotTakenOffTheTimeout` in `exchange` shows the cause, and not a whole command.

## `verify --all-copies`: not decided
Both ran on boats while connections to all stations were being reset. Neither left a trace, and the notices that they got were not recorded. Of the 11.8 s, the first 1.4 s were probably a wait for the folder, which another command had.
The rest may have been segments that were really read, [the known allowance for late notices](calls-outlive-their-timeout.md#still-open), this bug, or all three.

**The bug.** A check that breaks off is started again, for three tries in all. `askToVerify` compares each notice only with the one before it in the same try, so reading the same segments again renews the timeout.

**The fix to try.** Keep the furthest count of each stage across the tries (`op.Furthest`), and renew only beyond it. The risk is that a long check which loses its station near the end can't finish within a short timeout.

**Test.** `TestKnownBugACheckThatStartsAgainCountsTheSameWorkAsProgress` in `exchange`.

Other checks, in seeds 714, 716, 723, 748, 814 and 818, some on the builds just before and after, ended 1.7 to 2.2 s after their timeout, with the station's own word of what was missing. Those on boats are not decided either, as the station's reading before that wait is progress,
and its time was not recorded. One on a station took 8.1 s for 3 s, and its trace has progress at 7.1 s.

## `gc`: not decided
It ran on a serving boat, while three stations' links only trickled, and said that other work must end first. A `commit` on that boat was under way for all of that time, and exited 0 just afterwards.
A queue waits for as long as the work ahead of it gets somewhere (`op.Turn`), and a boat's collection queues again if it could fetch what it lacked. By the code, 5.6 s takes one of those: two queues without any progress come to about 2.8 s.
But there is no trace of what held the turn, or of whether what renewed the wait was real progress. To decide, trace the holder's waits with those of the queue.
