# Splitting the database

`atlas.DB` had 441 methods in 85 files, over 33 fields and six locks. Any method could touch any field, so the rule for
each lock lived only in comments.

## How the cut was found
A script listed, with `go/types`, which declaration uses which. Each file was given a part, the parts an order, and the
script printed every use that pointed upwards. Declarations were moved until seven were left, and callers were then
rewritten by the same types.

| Cut | Methods | Upward uses |
|---|---|---|
| By file, into head, roots, view, keep and atlas | 156, 105, 91, 50, 39 | 44 functions |
| The same, with a core under them, and single declarations moved | 63, 104, 99, 107, 49, 38 | 7 |

Four parts were planned. The head was then far too large, and most of what the stations call (`Work`, `Ancestry`,
`Merger`, `Shelve`) has nothing to do with a head. That became `core`, which every part embeds.

A wrong guess: that `keep` would own the list of kept queries. Reads consult it in a dozen places, to find a record by
id or to choose a range. So `view` reads the list, and `keep` changes it.

## What still points upwards
| From | To | Why | As |
|---|---|---|---|
| core | head | Merging must seal the journal first, and a collection must spare the head | `core.Journal`, two methods |
| head | roots | A name that was given out on a full disk must be listed before the head moves | `head.Namer` |
| head | atlas | Rebuilding a lost head, and replaying a damaged journal, need reads and commits | Arguments of `Load` and `ReplayJournal` |

## The locks
One mutex guarded the state, the journal's run, and the cache of the shelf's answers. The first two are still under one,
in `head`. The cache has its own in `core`, and is emptied before the new state is set. So whoever sees a new head sees
the shelf that goes with it. An old head with a new shelf could be seen before too, as the store was written first.

## The other large types
| Type | Methods | What left it, or why nothing did |
|---|---|---|
| `peer.Peer` | 147, now 100 | `tags`, `shown` and `upkeep`, which have their own keys and locks, and `roster`, which needs only the exchange. Syncing shares the rest of its state |
| The command's `app` | 122, now 75 | Each command is a function that takes it |
| `chunk.Store` | 150 | Nearly all of them work under one order of five locks. The files beside the packs could leave, but have only about 20 |
| `exchange.Exchange` | 148, now 116 | `server`, the end that answers, which has the turns of walks; and `Harbour`. A station uses the asking end while it answers, so `server` embeds that |
| `link.Node` | 116, now 108 | `beacon`, a member's end of mDNS. Nearly all the rest share the pool of connections |

## Modes in contexts
A key in a context chose the kind of answer of five reads, so a caller three layers up could turn a whole log into a
partial one. Those now say so at the call:

| Read | Was | Is |
|---|---|---|
| A log | Partial under `core.Offline` | `blame.LogAboard`, and `Selection.Aboard` |
| A record's history | The same | `blame.HistoryAboard` |
| A diff | The same | `DiffQuery.Aboard` |
| A review | The same | `review.Query.Aboard` |
| A search of many runs | Kept nothing under `fetch.ForSkimming` | `Reader.Skimming`, and `Core.SkimRun` |

An import's watch for I/O errors is now a field of its source, and asking before a large delete is the option `Ask` of
each write. These keys stay:

| Key | Why |
|---|---|
| `op`'s timeout, clock, progress, waits and turns | They are a deadline and its bookkeeping, which is what a context is for |
| `core.Offline`, `core.Briefly` | They limit where a read may go, and must bind all beneath it: `fetch`, `settle` and `history` know nothing of them. The explicit form is a second `fetch.Reader` with no remote, handed down through several hundred calls, and each one that was missed would wait for the shore at sea |
| `fetch.ForReading`, `AsBestEffort`, `OnABoatsWord`, `IsAside` | They say whether a full disk or a denial ends a fetch, and how long to wait. They reach `exchange` by the same calls, and the stations set the first two |
| `chunk.WithBatchLimit` | It bounds memory through every wrapper of a `Source`. An optional method would be lost silently by one that lacked it |
| `directory.Reached` | A hint of which station to try first |
| `op.WithUser`, and those of `link` and `api` | They belong to one request or connection: who asks, with what proof, and for which feature |

`Offline` is not yet only a limit. A revert, a commit's fold, a listing of conflicts and the order of a log still ask
for it, to decide what to do about what is not aboard.

## What is still done in several ways
Each of these jobs should have one mechanism. None was built, so there are no numbers.

| Job | The ways | What one way would take |
|---|---|---|
| Timing a command | [One clock](one-clock.md), and beside it `op.Patience` and the exchange's watches of silence and of a backlog | Each of those mends a fault on a slow link or at a paused station. A single deadline would have to pass all their tests |
| Spreading a set of facts | Claims, tokens, aliases, unions, calls, names, holders, homes and rosters each bring their own | New messages between stations, and so a new version of the shore |
| Telling a copied folder | `stamp`, `stamp.PlaceOf`, a station's note of its place, and its spare roster | All decide as the folder opens, but each by marks that it has stored itself, which would have to be migrated |
