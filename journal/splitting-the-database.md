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

## Not done
`core.Offline` and `core.Briefly` are still keys in contexts. They must reach the `Network` through `fetch`, `settle` and
`history`, which know nothing of them. An explicit form would be a second `fetch.Reader` with no remote, handed to each
read. That changes several hundred calls by hand, and no script can tell which of them rely on the caller's mode.
