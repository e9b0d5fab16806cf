# What a kept query needs

## The problem
A kept query is stored as a selection. Five readers each worked out for themselves what it stood for, and six bugs lay
between them.

| Reader | Took it for |
|---|---|
| The refresh | All that its keys select, or its findings' leaves, as decided on the day of `keep` |
| The news | The matches in one range |
| The credits | The matches of a new query, if today's checks let that run |
| The collector | Its findings' leaves, or else the whole range |
| `repair`, and a commit on another root | The matches, without the taxa and events under them |

## The rule
`needsOf` in `internal/db/atlas/keptneeds.go` turns a kept query into selections, and all five start from those. The
stored form is unchanged, so the keeps of earlier builds need no migration.

## Not chosen
- **Storing the needs.** They would go stale as the atlas grew, which was one of the bugs.
- **Widening a narrowed query again** when its dates come to select few records. It costs a round trip at every sync, for
  an atlas that shrinks.

## What it costs
A change to any held record is news, and not only one to a match. For a polygon of over 4 KiB, that is any record in the
rectangles around it. The credits of all held records are fetched, once.
