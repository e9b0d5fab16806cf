# Many reverts are single ones in turn

## The problem
`revert --author`, and the revert of a rescue, promised to act as if each commit were reverted in turn. They reasoned about [spans](review.md) of commits at once, and
testers found nine ways in which that differed. Three lost data. The rule of a revert is made for one command: a delete and an import together look like a row that
replaced nothing.

## What was built
Each command has a **turn**, which runs the code of a single revert on three states. The state "now" is the head's, with the edits of the turns before applied by the
merge rule. Each turn writes a revert of its own, with its own target. Two empty commits go around them, as around a rescue's copies, and the last is the root. So a
redo, a rescue's revert and a hand-in's are one thing: a list of commands.

| Question | Options | Chosen |
|---|---|---|
| A later edit names an earlier turn's commit, which is not signed yet | A stand-in, and a guard: that was two of the bugs. Holding the write lock throughout | The writers are drawn first. It adds one or two to the log |
| What is written | One edit from the head's state to the last: joint reasoning again. One command whose parts have different targets: the ledger and the search for undone rescues both misread that | A command for each, in a bracket. Neither reader needs a special case, but `log` is as long as the hand-in |
| The order of work | By record, through all turns: no state to keep, but the number of a turn's commits is not known until the end, and a haul's other records are at other turns | By turn, with the states in an overlay that spills to scratch files |
| Reading two roots for each command | That is quadratic in a voyage's commits, and a round trip each | Each span is read where it starts, and its edits are applied forward. It is only a cache: a turn reads whatever it lacks |

A rescue's copies are read on the head that they were added to, with the copies before them and all that were only carried. The refusal of a rescue with one's own
imports is gone.

At sea, a new row that is only to be withdrawn is read at the head alone. An edit of a row that is not aboard still opens its own two roots, so thousands of those take quadratic time.

## Wrong guesses
- **That each revert needs a run to itself.** A thousand imports then took 2 to 5 s to undo, mostly to make a spare file for each run, and 3 s to sync. In shared runs it is 0.6 and 0.4.
- **That a copy can be read on its own parent,** as a revert of it by hand would. [The head before the rescue did not come back](bugs/undone-rescue-revives-a-deleted-record.md).
- **That agreeing with reverts in turn is enough.** The redo of "import, revert, import" failed in both, by a fault of the single rule.

## Times
One run each, on a boat in port and a machine with a load of 30 to 70, so these are rough.

| Hand-in | Undo, s | Redo, s |
|---|---|---|
| 3,000 patches of 3,000 records | 0.4 | 0.5 |
| The same, with a sync after every tenth | 1.1 | 0.6 |
| 3,000 patches of one record | 0.5 | 0.5 |
| 1,000 imports of the member's own | 0.6 | 0.4 |

## Tests
`TestRunAll_IsEachRevertInTurn` compares values, writers, conflicts and lists with reverts in turn, through an undo, a redo and another undo. 400 histories agreed.
