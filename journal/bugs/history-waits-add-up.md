# The waits of a command added up

Covers `history-waits-add-up`, and the former exception to promise 14.

**How it showed.** In two recorded runs with short retention and stations cut off, `history --root` took 6.3 s for `--timeout 2s`, and 8.4 s for `3s`. No answer was wrong.

**Cause.** Every wait had a whole timeout, even if the one before it had been in vain. `History` goes on past a parent that it can't reach, so it showed this most.
But any command could take its timeout once for each step, and for its turn at the folder too.

**Fix.** Each method of `Peer`, and each command, starts with `op.Begin`. Its waits then share a debt: the time lost since the command last got somewhere (`internal/op/charge.go`).

| | |
|---|---|
| Adds to the debt | A wait that fails or is cut short, a queue behind one, the wait for the folder, the search for a station. Waits side by side count once |
| Clears it | Data that is new, a lookup that is answered, counted work [of over a moment](calls-at-collected-roots-end-late.md), an edit that `history` has found before any parent was silent |
| Neither | Other local work, and a timer that fires late |

A wait has the timeout less the debt, of which 0.5 s is forgiven. Once that is spent, 0.75 s is left for trying another way or asking why, and after that waits fail at once.
So a command that gets nowhere waits at most 1.25 s beyond its timeout. The debt is not kept by `WithTimeout`, as one context may serve many commands.

A station's `repair` keeps [its own count](repair-outlives-its-timeout.md): its vain fetches are how it learns what to rebuild.

**Tests.** `TestTheWaitsOfAHistoryShareItsTimeout` in `internal/atlas`, which was the known bug's, and `debt_test.go` in `internal/op`.

**Cost.** A command that has spent its timeout on something that it could do without has only 0.75 s for its next answer. On a link that is slower than that it exits 3, where it used to go on.
The same goes for one that has waited nearly its whole timeout for the folder. Commands without `--timeout` are as they were.

**What still counts.** A lookup that sits out a silent custodian for 1.5 s and then finds its commits has got somewhere. So a `history` may take many of those, and then a timeout.
But if no station answered, and then a boat nearby knows a root, the wait for the station stays owed (`TestTheWaitForAStationStaysLostIfOnlyABoatKnowsTheRoot`).

The `history` that took 92 s in the checker's seed 67018 had [another cause](a-long-history-goes-one-edit-at-a-time.md).

## Attempts to break it
Twenty kinds of call were run on five or six real stations, with this build and with `3d70ca8`: on links of 0.6 and 0.9 s round trip, one that lost 5% of its packets, and one of 200 kbit/s;
with timeouts of 2 to 10 s and with none; with one station paused, and with old roots collected. Each ran once. Nothing that moved was cut off there that had not been before.
Twice, a `sync` with a timeout of 2 or 4 s ended before a paused station had been passed over, where `3d70ca8` was carried through. Its commits were handed over.
A `history` failed in both builds, for the last two causes below. The other three faults were found in the code, and then shown by tests.

| What broke | Fix | Test |
|---|---|---|
| A `sync` claims its tags last. After a vain wait for credits or a recount, the claim had 0.75 s or nothing, and only `status` said that it had failed | A claim has its own 4 s (`op.Afresh`) | `TestTagsAreClaimedAlthoughAnEarlierStepHasSpentTheTimeout` |
| A step with a limit of its own that began after a vain wait kept its 0.75 s, however much it moved afterwards | `op.Within` | `TestAStepHasItsWholeLimitAgainOnceItMoves` |
| `conflicts` could spend its timeout on earlier values in collected roots, and have none left for names or further conflicts | Those get half of it in all (`op.Spare`) | `TestEarlierValuesThatNobodyHasLeaveTimeToListTheConflicts` |
| On a long link, `history` exited 3 at a collected parent, whatever its timeout, as the question whether it was collected had 0.75 s | That has 1.5 s and time to dial, if the timeout allows | `TestAHistoryPassesACollectedRootOnALongLink`, and `TestABoatOnALongLinkHasTimeToDial…` in `internal/exchange` |
| If a second question, after the whole timeout, was answered with yes, the search of the commits had no time left | That answer is progress | `TestAHistoryThatLearnsLateOfACollectionHasTimeToSearch` |

With these, all eight such histories ended well.

**Their cost.** A command that succeeds may wait up to 4 s more for a claim that gets no answer. With a timeout under 6 s, `conflicts` leaves out `before` sooner.

## Parents that nobody vouches for
**How it showed.** With stations cut off, a `history --root` took 3.3 s for `--timeout 1s`. Its trace has two searches for roots, each with a whole timeout.

**Cause.** A parent that no station vouches for is worked out from commits. It didn't count as silent, so the next edit that was aboard cleared the debt.

**Fix.** It does. **Test.** `TestParentsThatNobodyVouchesForDoNotRenewAHistorysTimeout`, which waited 12 s for 2. **Cost.** After such a parent, only answers and data renew the timeout.

Another took 4.0 s for `2s`. By the code, a station told it between its two waits that a parent was collected. That answer is progress on purpose (the last row above).

## A long run
Three serving boats and four stations took about 3,600 commands of sixteen kinds with `--timeout 2s`, a quarter of them killed half-way, while stations were paused and cut off. None exited 1, none exited 3 after over 4.5 s,
and no scan was short. Afterwards no peer had more goroutines than its connections and its index need, and no heap had grown by more than 2 MiB.
