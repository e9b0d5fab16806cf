# Writers that sign two histories

## The problem
A dot is a writer and a number, and a log is each writer's last number. Both take for granted that a writer has one commit
with each number. A hostile member can break that, and so can an honest machine that is cloned with its memory, note and all.

Stations used to refuse the second history, so a clone could never sync again. If both got in across a split, the longer was
laid on the end of the shorter. That root could not be recomputed from its log, and some edits were gone. The checker's
`clone`, `clone-split` and `hostile-boat` all failed.

There are three questions: how to name the commits, how to notice a fork at all, and what to do with a commit that names one
that nobody has. The rules are in [format.md](../docs/format.md#forks). Only the chosen options were built.

## Naming the commits
| Option | Why not |
|---|---|
| A new writer for each run or port call | Everyone's log grows with every call, forks or not, and two runs can still share their first commits |
| Have the clone sign its commits anew | Does nothing once both are settled, and nothing against a hostile member |
| A derived writer id for each branch | Ids shift with forks of forks. Finding the branch of a parent's tip needs the runs, which boats and builders lack. Twelve bytes of hash can be made to collide, and conflicts would name a writer that nobody knows |
| Settle the whole atlas again | One hostile commit would cost the size of the database |
| **List the commits from the fork on in the log, and rank those with one number** | Chosen |

The rank, or twin, is 0 without a fork, so no byte of such an atlas changed and the golden roots stand. It can't collide, and
renumbering keeps the order of dots, so it never changes what a record shows. Any tree of forks is the same case. The price
is a log entry for each commit after the fork; an honest peer ends a writer as soon as it sees that it has forked.

A value stands unless a commit that had seen it wrote over it, in whatever order the two came. [Crowded
records](crowded-records.md) are already worked out that way, so a batch with a fork takes their path, and needs no order of its own.
Two roots with a fork between them are merged by applying the commits of one to the other, and not by diffing.

## Noticing a fork
This was the larger part. Of two logs with commits 3 and 5 of a writer, the second seems to hold the first, and nothing in them
says otherwise. Every place that compared numbers could drop a branch in silence.

| Option | Why not |
|---|---|
| Read the writers' runs at each comparison | A round trip in each vote, and a head could not move while some writer's custodians were down |
| Let custodians notice later | Meanwhile a fresh root lacks settled commits, and others are applied over values that they never saw |
| **Pedigrees and remembered runs, and the runs themselves if those fail** | Chosen: see [protocol.md](../docs/protocol.md#proof-that-one-root-holds-another) |

With a line printed at each look at runs, `checker run --seed 2 --trials 0 --rounds 4 --only loss` (no fork; 57 syncs, 306 commits; 031e7cf with
the next change to this part) showed none for a comparison of heads, one in a call and one in a round. The inboxes looked 62 times, in the background,
so since 70de1a1 they go by their own runs first. That was not counted again.

A boat has no pedigrees. It takes a station's word for what it handed over, and reads the runs for anything else. So `merge` on a
boat now asks for the descriptions of runs when a writer has moved on between the roots.

## A commit that names one that nobody has
Since `2b9e605` such a commit waits, and void claims are gone: see [proof of ancestry](proof-of-ancestry.md). This section is the choice that it replaced.

The first plan was that it waits. But at sea a boat can't check the log of an older base, so a hostile boat could give it a commit
with a false claim, and all that it wrote afterwards would wait for ever. Going by number instead makes the root depend on
whether the claimed commit came first. So the claim is void, and the log notes who made it. Any new fork goes over those commits again.

A wrong guess: that void claims made it safe to take in anything at sea. The checker found heads that held a commit without its
ancestor. A boat then wanted proof for the tips that a swapped commit names, and otherwise carried it, with the branch. For older
bases it still presumed, or boats on different bases could seldom have read each other's commits. That was an exception to promise 7, until
the stations' [vouchers](proof-of-ancestry.md#what-changed) gave boats the proof.

## Cost
`go test ./internal/atlas -run - -bench Fork -benchtime 5x -cpu 1` at 70de1a1, on a busy machine. It settles 10,000 edits beside
10,000 settled ones: of another writer, or of the same one so that those are renumbered.

| Records | No fork | Fork |
|---|---|---|
| 50,000 | 41 ms, 61 chunks read | 715 ms, 1,033 |
| 500,000 | 27 ms, 90 | 427 ms, 1,083 |

A round that extends a forked writer also reads that writer's entries in the log, and sends them to the builders.

## Evidence
`TestRandomForks` signs runs after any commit and on any parent, settles random subsets on random roots, and merges random pairs.
Each set of commits must give one root, with the records of a model that knows only ancestry, and be rebuilt from its log.
At 70de1a1, 12,000 histories passed (`-first-seed` 0, 300, ... 11700): 59,218 times a fork grew, with 18,292 void claims, 833 doubts
that were lifted, and 2,854 merges by applying against 1,946 by diffing.

Eight deliberate faults each failed it within 35 histories: no renumbering; others' past by number; own past by number; void claims that
count; no second look at doubts; always diffing; numbers taken for proof; and applying a fork's batch in order.
