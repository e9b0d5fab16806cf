# Replacing a wrong root

**The problem.** [The hedge](hedging-builders.md) published wrong roots, later roots inherited the fault, and `repair` had nothing to mend.
Settling the commits again is easy. Getting the result accepted is not: it has the same log as the wrong root, so each holds the other, and peers
keep whichever has the lower hash. A descendant of the wrong root, on a station that was away, holds more and wins outright.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| A signed list of wrong roots, spread like the roster | It can't list descendants that nobody has heard of, and every comparison of roots would have to consult it |
| A generation number in the root | The same commits would give different roots |
| A generation number beside each head | It must be added to heads, votes, pings, port calls and boats' state, and each must survive an old disk |
| Stop all stations, and rewrite their heads | One station that is missed brings the fault back, and half the time a boat keeps its lower hash |
| **A commit without edits, which is only ever settled from the empty root** | Chosen |

The new root holds one commit more than the wrong one, so stations, witnesses and boats take it as they take any newer root. The request is as durable as any commit, and
is offered again if the coordinator dies. The root is still that of its set of commits. No message or stored note changed.

One rule keeps the fault from coming back: the request is never applied to the trees of a root that lacks it. When a descendant of the wrong root turns up, either its commits are applied to the
recomputed root, or it is given the request and so is recomputed too. The second wastes work, and we accepted that for so rare an event.

A request is known by its writer, whose day is `ffff`. So a run's description and a root's log both show it, and nothing has to be fetched to tell.

## On real processes
The wrong root that `f704318` had made, with 340,000 records on eight stations of one thread each, on one machine. One station was down throughout, another made 40 small calls,
and the coordinator was killed 0.3 s after it began. `recompute` took 3.2 s. With all stations back, a scan and the cell index both found 337,138 records, `verify --all-copies` and
`verify --commits` passed, and a boat's pending commit on the wrong root settled. Its kept area then equalled a scan. Undisturbed, the command took 2.3 s.

## Wrong guesses
- That diffing a recomputed root with a wrong one is safe, as only documents are diffed. The first tests planted a fault in an index only, and passed either way. But a diff takes an edit
  that a root's log has and its documents lack for one that was overwritten. The planted root now lacks an edit too.
- That the command could trust a successful sync. In the first trial an older build was still serving the folder, ignored the option, and synced. The result now says that it recomputed.

## Open
The coordinator sorts all edits by itself, as a [rebuild](upkeep.md) does. That will not do for billions of records.
The sorting has [since been shared out](bugs/recompute-needs-one-large-disk.md).
