# The name of a pending root

## Problem
Peers with the same commits must agree on a pending root (promise 2). `tools/checker` found two names for one set of
commits in 2 of 17 seeds. In one, two boats swapped commits while one stood on a later settled base. In the other, a
station's base moved under a pending commit. The records were right at both names.

The design names a pending root by its maximal commits. But a log lists only each writer's last commit, and doesn't say
which of those are maximal, so the code let a settled base stand in for its own. That put the base into the name. The
random histories missed it: they joined the same three versions in every order, which always gives the same bases.

## Options
1. **Promise less:** equal names over equal bases only. Boats that meet at sea seldom have the same base.
2. **Keep the maximal commits in the log,** as a flag or a second key range. Not built. It changes every settled root.
   Applying commits and merging by diff would each need a rule to maintain it, and the two must agree to the byte. Each
   round would diff the log against every base that its commits build on, and boats would fetch the leaves whose flags changed.
3. **Hash the log.** The maximal commits are only a way to identify a set of commits, and the log is another: it is the
   set's version vector, and its tree is canonical. A peer lays its pending tips over its base's log, in memory, and
   hashes the result. Settled roots, rounds and the bytes that a boat fetches stay as they are.

We took the third, and so depart from the design's "sorted hashes of several". A set with one maximal commit is still
named by that commit, as a write must return the head's name. That needs no list either: such a commit is a pending tip
whose parent holds all the rest, which logs can answer. The first code asked this without the parents' own tips, and
that was the station's case.

## Cost
Every command names the head. Over a log of 100,000 writers in memory (`go test ./internal/history -run '^$' -bench Name`):

| Concurrent pending writers | 1 | 2 | 10 | 100 |
|---|---|---|---|---|
| Time to name | 0.014 ms | 0.13 ms | 0.47 ms | 4.1 ms |

So names are not cached.

## One name, several versions
A name now outlives a move of the base. A peer lists a union over the last base on which it named it, a commit resolves
to its own parent, and a tag to the version that was tagged. All read the same records.

## Checks
`TestRandomHistories` in `internal/atlas` writes each peer's commits over no base and over every base that holds only
commits of theirs, and wants one name: the sole maximal commit exactly when ancestry says that there is one. The old code
fails on each of the first four histories; the new passes 10,000. `go run ./tools/checker run --seed N --rounds 15` passes
for 19 and 24, the seeds that had failed, and for 3 and 7. Its timing varies, so that is the weaker evidence.
