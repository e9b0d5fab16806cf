# Large runs have custodians of their own

**The problem.** All of a writer's runs went to the same three stations. Thousands of boats even that out, but one member that imports
everything does not. The fullest of 25 stations was reported to hold 2.1 times the mean, and the target is 1.5.

**The rule.** A run of one commit with 4,096 edits or more is placed by its writer and its number. All others stay with the writer's
custodians. An import is a chain of such runs, of up to 64 MB of edits each.

## Measured
`loaddisk --stations 25 --records 2000000 --steps 1 --idle 15s`: a boat imports, and syncs once. The builds ran alternately on an overloaded
machine, and the last root was verified each time. Each run has another placement.

| Fullest station against the mean | When the sync ends | 15 s after all copies are made |
|---|---|---|
| `a6994b8` | 1.82, 1.86, 1.64 | the same |
| Now | 1.66, 1.61, 1.60 | 1.35, 1.27, 1.42 |

With `--ashore`, where a station imports, one run each gave 2.21 before and 1.48 now. That station also has the log of what it imported.

**Our wrong guess** was that placement would be enough. With it alone, that 2.21 became 2.23: the station that takes a call stores every run of
it, and kept those until a collection six hours later. Now settled runs that are others' to keep start a collection once they are an eighth of the store,
and their chunks get no grace. Until the import has settled, that station still needs room for all of it.

## How a custodian finds its share
A log has only the numbers of a writer's commits, and not the sizes of its runs. So a station looks up each new commit that would be its own if
it were large: three more look-ups for a small commit, in the whole fleet. It notes the runs that are others'. Without those notes, a station that restarted
could not call its share complete while any group of custodians was down.

A search asks the writer's custodians, then those of each commit that they lack, and then everyone. That last step finds the runs of existing folders,
until repair passes have moved them. A boat of an earlier build still names the writer when it asks for a large run's blocks, which costs its station that search.

## What lost
These were only reasoned.

| Option | Trouble |
|---|---|
| Stripes of so many commit numbers, which need no look-ups | An import has a commit for every 100,000 records or so, and a script up to 4,096 in one run. No width suits both |
| A new writer for each run of an import | Each run's parent lists all the writers before it, and leaves mix hundreds of writers' dots |
| Hand over to the writer's custodians, and move the runs later | Three more copies of each large call cross the links |

## The price
If a boat and the station that took its call are both lost, a chain of large runs is in the inboxes of different stations, and settles
one run after another. A boat that resumes such an upload elsewhere finds only some of its runs there. Neither was timed.
