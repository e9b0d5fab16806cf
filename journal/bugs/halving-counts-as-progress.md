# Tries that kept failing renewed a call's timeout

Covers `halving-counts-as-progress`.

**How it showed.** With a segment lost for good, ten boats' `sync --timeout 5s` took up to 19 s, and longer with each wave. With a group down, one `sync --timeout 10s` took 18 or 27 s.

**Cause.** There were two. An epoch that fails is cut again in halves, and each half's jobs move for a moment before it fails too. That counted for every call in the lane.
And a boat that has been told for 8 s that its call is waiting tries another station. That one told of the upload's steps after it had said that the commits were handed over, so the boat took them for settling.

**Fix.** Once two of a lane's epochs have failed, and none has reached the tip since, another counts only when it has worked for a second and twice as long as those did, or reaches the tip (`sequencer/progress.go`).
A notice with `Steps` is always about the upload, so it doesn't count if that is a repeat. The two cases now exit 3 within 0.6 s of their timeouts.

**Tests.** The scenario `vain-epochs` in `sequencer`, and `TestAnUploadThatIsRepeatedIsNoProgressEvenOnceItIsHandedOver` in `internal/attack`.

**Cost.** After two failures, a sound epoch doesn't renew its callers' timeouts until it has outlasted them twice over. Its commits still settle.
The first two tries of an epoch still count.

## An epoch that took nothing counted too
Covers `an-empty-epoch-counts-as-progress`.

**How it showed.** With segments lost for good, and no root settled for over 80 s, two waves of ten `sync --timeout 5s` took 17 s each.

**Cause.** An epoch whose plan takes nothing of any call still reaches the tip. That cleared the lane's failures, so it counted as progress, and so did the next two epochs that failed.

**Fix.** `moveTip` clears the failures only if the epoch changes the tip, or is a rebase.

**Test.** The scenario `empty-epochs` in `sequencer`. The recorded run that first showed this has not been repeated with the fix.

**Cost.** After two failures, sound epochs stay in doubt until one changes the tip, or a minute passes.

**An attempt to break it** succeeded. Until two epochs had failed, an empty one still counted, so a call that was offered again and again renewed the timeouts of those that waited for a vote.
Now it never counts. The scenario `no-progress` shows it. `empty-epochs` fails without the first fix.

## A plan that waited counted too
**Cause.** The sequencer took a lane for moving whenever its own station was planning, listing tasks or making a root, though that step might only be waiting for data, for up to 5 s.

**Fix.** The station watches each flight's waits (`op.Watch`), and tells the sequencer while one brings nothing (`epoch.Stalled`).

**Tests.** The scenario `stalled-plan` in `sequencer`, and `TestTheSequencerIsToldWhileAFlightOnlyWaits` in `flight`.

**Cost.** A call whose plan waits for a slow station for longer than the call's timeout exits 3. Its commits still settle. No message changes.

## The first `sync` after some stations were paused ran 5 s over
**How it showed.** With three stations of six paused just before, and a group among them, `sync --timeout 8s` exited 3 after 12 to 12.6 s.

**Cause.** The paused stations are found to be down after about 4.5 s, one by one. The first one's share of the epoch was then built elsewhere, which counted, just before the epoch failed for the group.
Besides, news of the upload's last steps came half a second after the hand-over, and counted too.

**Fix.** Once a small epoch has stood still for 2 s, its jobs' moves don't count while it waits for an owner that is silent (`standsStill`). Moves that no station has been told of
are dropped when their epoch fails. And a boat doesn't count an upload's steps after the hand-over.

**Tests.** The scenarios `silent-owner` and `no-progress`, and `TestNewsOfAnUploadIsNoProgressOnceItIsHandedOver` in `internal/attack`.

**Cost.** A small epoch whose only working job pauses for 2 s renews no timeouts until a silent owner has been passed over.

**What still counts.** If both other custodians of a call's commits are among the paused, the hand-over goes to a stand-in after about 4.5 s, and the timeout runs from there.
That is real progress: the commits are then safe ashore, and the error says so.

## The recorded runs, again
Seeds 203 and 206 of the runs that lose data had had 25 and 20 late calls. Each was run three times while these fixes were made, with every wait traced. That found [one more cause](held-up-nodes-earn-a-second-timeout.md).
In the last run of 203 no call was judged late. In that of 206 one `query` was, but by the trace of another operation: its own shows new nodes 2 s before it ended, on a timeout of 2 s.
About five to ten calls in a run still end over 1.5 s after their timeout, counted from their start. Those that were traced had had a hand-over, a job of their lane or new nodes within a timeout of their end.
One `revert` in the second run of 203 was judged late, as its boat had no station. It had had nodes from a neighbour after 3 s.

## Attempts to break it
Seeds 302 and 312 of the runs that lose data were run with every wait traced, and again with each renewal of a `sync` named. Fifteen calls in the second pair exited 3 over 1.5 s after their timeout, counted from their start.
The latest took 9.6 s for `3s`. Each ended within its timeout of a renewal. For one that was the hand-over, after 5.4 s, which is real progress. For the others it was a station's word that the call had moved.

**Not settled.** The logs were read for the latest. Its renewals came as stations were found to be down, and as three epochs were tried and failed. The last came 0.1 s after the third failure, when an epoch should be in doubt.
The logs don't say whether an epoch had reached the tip in between, or the station had fetched something for that call. No test shows that renewal, and no run was made to find it again.

`TestKnownBugTwoTriesThatFailEachRenewATimeout` in `sequencer` shows the part that is understood. Two tries each move once and fail, and a call with a timeout of 5 s lasts 13.7 s.
An earlier run of seed 302 had one that took 14.9 s. A try can't be known to be in vain until it fails, so not counting these could end sound calls that lose one station.

In the first pair, a `merge --timeout 3s` took 7 s, but had found its second root after 4.2 s. A `get --root` took 7.2 s for `5s`, and left no trace.

`standsStill` was run in a scenario, with a job that pauses for 4 s and then works on, beside an owner that stays silent. Its work didn't count for 7 s, until that owner was passed over, and then did again.
So a call with a shorter timeout may exit 3 there, which is the cost given above. `Stalled` was only read. A plan that gets data now and then is seen to move for 200 ms each time, and the sequencer looks every 100 ms.

## An epoch that had only waited counted as one that had worked
Covers `late-syncs-after-total-loss`, and settles the renewal above.

**How it showed.** Seed 302 was run again, with the sequencer's reason for each renewal logged. After 46 failures, an epoch waited 1.4 s for silent stations, moved once as those were found to be down, renewed four calls, and failed.

**Cause.** How far an epoch had got was the time from its cut to its last move, waiting included. So one move after a second was "well past" those that had failed.

**Fix.** It is the time between its moves, at most half a second for each. A job that is working reports every 0.4 s.

**Test.** The scenario `vain-epochs`. It used to expect progress from one move after 3 s. It now expects none from that, and progress from four moves in a row.

**Cost.** After two failures, a sound epoch must move for a second before it renews timeouts, however long it has waited.

Other renewals that were read in that run came from hand-overs, and from large epochs and replays that were building. A station's own `sync` is also renewed once, half a second after its hand-over, which is within the promise.

## Seed 302 once more, and another try at the first two
With that fix, one `sync` of seed 302 was still late: 15 s for `5s`, with four renewals, the last at 10 s, while its side of a split had lost its other stations. Their reasons were not logged. That is the three timeouts of the known bug.

An epoch was put in doubt after one failure, in place of two. The known bug's test then passes, and `vain-epochs` fails where the first try after a failure moves. That is the usual sound case, and its callers would get no renewal until it had worked for a second.
A call that has just spent most of its timeout on the failure would exit 3 although its epoch is moving. At its first move, a try that will fail looks the same as one that won't. So that was taken out again.

## Why the first two tries must count
One more rule was tried: after one failure, an epoch that has waited for 2 s counts only once it has worked for a second. The known bug's test and every scenario then pass, but it is no fix.
Where the second try moves at once and fails later, the call still lasts 13.7 s for `5s`. And a call whose second try was sound, and moving, ended at 9.2 s where it had had until 14. So that was taken out too.

No rule can do both. Take two runs that are the same until a call's timeout ends, with a try that has just moved. In one that try reaches the tip a moment later, and in the other it fails. Whatever ends the call in the second run cuts off moving work in the first.
Taking the renewal back when the try fails has the same fault one try later, and would need a new message. What is left is the number of tries that are believed, which is two.

## Afterwards
A second try counts only once it has got further than the first, or has worked for a second. [One clock](../one-clock.md) has the fix, and the new names of the tests.
