# Custody as a state machine

**The problem.** Two queues of roots, the copier's and the repair pass's, fetched the same thing and waited for each other. The checkpoint waited for a pass,
a pass for the copier, the copier for a replay, and a replay for the checkpoint. A file of timers broke that ring. The simulator could not find
such [stalls](bugs/copies-that-stood-still.md), as it ran a second program, with a pass every 5 s and no lull, hedge or standstill. And `Custodian` had about 285 methods.

**The rule.** A root is open until a listing finds no segment of the station's share unmarked. Nothing else closes it. So no other task has to be trusted,
and none has to be waited for: whatever goes wrong costs time. `custody/share` owns the open roots, and has no clock and no I/O.

## The machine
A new root is diffed and copied. What a listing then finds lacking goes down one ladder:

    List → Fetch → Survey → Replay → Fetch → Search → rest → List

| Rule | What it replaces |
|---|---|
| Each kind of task has one lane for the roots since the checkpoint, and one for older ones. A task takes all the roots that wait for it | A pass's tries by segment, its count of vain searches, its turns for older roots, and the two ways to see to the heads during other work |
| A copy or a replay that gets nowhere for 15 s loses its roots | The waits of a pass for the copier, and their timers |
| A long replay or a rebuild runs beside the ladder, and is cancelled when its root closes | A watcher that asked all stations every 20 s. Nothing else was repaired during a rebuild, and the checkpoint stood still |
| A lost station has only its own segments copied at once | Breaking off all copies, and listing them again |
| A doubt begins a round, which opens every root again | Three depths of pass, and five flags that `Whole` had to read |
| An operator's `repair` is a second machine, which does one thing at a time, and each once | A flag in most functions of a pass, and a loop for the roots after the first failure |

Its scenarios are text files, like the sequencer's. They took the place of 14 tests that built a pass or a copier by hand.

## Choices
| Question | Chosen | Passed over, and why |
|---|---|---|
| State by segment, or by root? | By root | By segment, as first designed. A replay, a rebuild, a lost top tree and a root that was given up all concern a root. And a count of wanted segments would have to be right through every collection and audit, where a listing just reads the marks |
| Does the machine pick sources? | No. A copy is one task | One task for each source. A job's own copy needs the same hedging, and waits for it |
| Do frames and walks become one way to fetch? | No | A walk checks every hash, and can piece a segment together from several damaged copies. A copy costs both ends far less |
| Does `repair` take over the station's machine? | No | It would have to cancel a rebuild of hours, and new roots would count as its progress. The two share locks for replays and rebuilds |

## What it gained, and didn't
**The product did not shrink.** Without comments and imports, `custody` went from 7,995 lines to about 8,400. The machine takes more to say than the loops did, as a place in a
loop has become a field. Its reward is that its scenarios run in a quarter of a second, and that it can be tried on random events.

`Custodian` has 29 methods of its own. The largest of its parts, the registry of claims and tokens, has 61. Copies, their checks and the marks are packages.

Speed was not the aim, and was not measured. The checkpoint no longer waits a second for a pass after the copy.

**Not done:** one request to read a copy. `vouch`, and the second pass of `verify --all-copies`, still ask apart. The second needs an answer and a report of progress for each segment,
so joining them would have saved about ten lines.

## In the simulator
[A patch](trials/custody-in-the-simulator.patch) on `6d5a11ef` has the simulator run the machine in place of its rewrite. It adds two checks: no checkpoint moves with a segment lacking, and no machine is left open.
**It is not in the tree, as two tests with fixed seeds fail with it.** Any change moves the dice, and both tests miss their limits about as often without it:

| Test | Its own seeds, before; with the patch | Other seeds that miss the limit, before; with it |
|---|---|---|
| A new custodian is given no small job: at most a tenth fetched | 8 of 97; 13 of 101 | 15 of 24; 15 of 24 |
| Another station can't reach the sequencer: at most 18 s more | 15.3 s; 19.0 s | 4 of 48; 3 of 48 |

In the second, over 72 seeds, large calls took 7.0 s more on average before, and 9.6 with the patch. That may be more than chance, and was not traced.

Tried again on `312688d4`, the first still fails, with 13 of 101. The moved dice also showed [a bug of the election](bugs/a-deposed-sequencer-leads-alone.md).

The real station is not ready while it has not caught up, as after a change of roster. When the simulator did likewise, the sides were drawn again and again in those seconds, and twice as many small jobs
had to fetch their segments. The patch leaves that out, as the rewrite did.

## Wrong guesses
- **That a root which is not open can be a replay's base.** Damage is found in the middle of a round, when older roots with the same segment are closed already. The replay then found nothing
  lost, and a lone station rebuilt from the first commit. No root is now made again while a doubt is pending.
- **That older roots and chores can always wait for the heads.** With a lost segment, a silent holder and new roots every second, the heads are being fetched for ever. They stop coming first once a search has failed.
- **That a queue behind a replay would time out as before.** The holder of the lock must be seen to wait, and said so before it had the lock.

## Tests that changed
`TestARootThatIsTaggedWhileTheOthersAreAskedIsNotGivenUp` tagged the root when the witnesses were asked for the second time. They are now asked once, so it tags at the first. It fails without the check that it is for.
No other test from outside changed. These tests of the package's insides have become scenarios in `share/testdata`:

| Test | Scenario |
|---|---|
| Lag | `lag` |
| AwaitLull; NextBatch | `lulls`; `giving-way` |
| Copier_standstill, Pass_waitsForTheCopier | `standstill`, and `TestAReplayThatBringsNothingHasFailed` |
| Copier_givesUpOnLostTopsAtTheFirstReplayThatFails | `replays` |
| ARebuildStopsOnlyIfWhatIsLostTurnsUp, ARepairPassGivesUpARebuildOfWhatIsNotLost | `rebuilds` |
| TheHeadsAreSeenToThroughoutALongAudit, AuditDaily, and the voided cases of TopDiffs | `rounds` |
| ARepairDoesNotTryTheHeadsTwiceForAShortAudit, and two of a pass that a repair queued behind | `repair`. No repair queues behind a pass now |
| Inventory_ThatIsDueWaitsForNoCollection | `roster`. A collection's inventory no longer puts off the routine one |
