# Custody as a state machine: a design

**Not built.** Only the idle checks have the shape so far: `arrivals.next` takes the time and returns a step, and a `tally` is a pure function of answers.

**The problem.** Two queues of roots, the copier's and the repair pass's, fetch the same thing and wait for each other. The checkpoint waits for a pass,
a pass for the copier, the copier for a replay, and a replay for the checkpoint. `standstill.go` breaks that ring with timers. The simulator can't find
such [stalls](bugs/copies-that-stood-still.md), as `test/sim/custody.go` is a second program, with a pass every 5 s and no lull, hedge or standstill.

**The rule.** A station wants its share of the retained roots, less its marks. One machine, `custody/share`, owns that set. Nothing in it waits for
another part: each wanted segment has its own state and deadline.

## State
| Of | Has |
|---|---|
| A root | When it was learned, the root that it was listed against, whether it is a head, and how many of its segments are wanted. It is `unlisted`, `listing`, `open` or `held` |
| A wanted segment | Its anchor, the wanted version before it, its roots, who has failed it, and a deadline. It is `waiting`, `asked` (of whom), `sought`, `replaying` or `rebuilding` |
| The station | The roster's placement, who is down or benched, how busy it is, the one replay that stands, and the unchecked copies |

A segment goes down one ladder: its builders, its custodians, a survey of all, a replay, a rebuild. Today's copier is the first two rungs with a later
deadline, and today's pass is all five. A listing returns at most `listedAtOnce` segments and a place to go on from, which bounds the memory.

## Events and actions
| Event | Action that it may cause | Done by, today |
|---|---|---|
| `Learned`, `RosterChanged`, `Collected` | `List{root, against, from}` | `newShare`, `listLacking` |
| `Listed`, `Tick`, `Load`, `Down`, `Needed` (by a job) | `Copy{source, segments, giveWay}`, `Cancel` | `copyFrom`, which keeps its offers and pacing |
| `Copied{whole, failure}`, `Moved`, `Built` | The next `Copy`; `Survey`; `Holds{heads}`; `Attest` | `Locate`, `noteHeld`, `askBuildersOf` |
| `Surveyed` | `Copy`, `Replay{base, root}` or `Rebuild` | `Host.Replay`, `rebuild` |
| `Attested`, `Asked` (a roll call) | `Read{frames, segments}` | `checkCopies` |
| `Damaged`, `Audited{broken}` | `Audit`; `List` for every root | `audit` |

`Holds` follows as soon as the heads' counts are zero, whatever older roots lack. `Whole` is "no root is open, nothing is unchecked, no audit is due".
Runs and old logs are further kinds of wanted item, with no rung for a replay. Inventories, collection and `vouch` stay outside, and send events.

## What goes
`standstill.go`, `copier.await`, `whileCopying`, `whileRepairingHeads`, `inTheWay`, `fetchOnce` and its tries, the rounds of `versions.go`, the three turns of
`copying.run`, and `fetchBatch` as a second way to fetch a segment. In the simulator all from `learned` to `replayLacking` goes. It keeps `among`,
`fetchFrom` and `survey`, as the doers of actions.

## In what order
1. The copier alone, with `List`, `Copy`, `Survey` and `Replay`. The simulator runs it in place of `copyQueued`. Its scenarios are text files, like the sequencer's.
2. A pass's segments join it, and the waits between the two are deleted. This is the risky step, and the tests of `test/e2e/repair` must pass unchanged.
3. The checks and the audit. Then runs and old logs.

The simulator should then assert that every wanted segment has an action under way or a deadline, and that `Holds` is never said with a segment lacking.

## Two traps
- An operator's `repair` has one timeout for all its replays and rebuilds (`attempts`). That belongs to the caller, who watches the machine's progress, and not in the machine.
- A `Copy` must hold `Work` until its marks are written, or a collection may drop what it has renewed. So the doer marks, and the machine only hears of it.
