# No commit without proof of its whole past

This is the decision of `2b9e605`. It was written up afterwards, from the commit and the earlier entries, whose runs were not repeated.

**The problem.** A commit's parent names other commits. If their writer has [forked](forked-writers.md), a root can reach their numbers on another branch. Such a
claim used to be **void**: the commit went in anyway, and was gone over again when the branch arrived. At sea, a boat presumed that its base held an older one.
So a root could hold a commit without its ancestors, against promises 7 and 8. The checker showed it in seeds 8010, 8130, 8137 and 9103
([promise checker](promise-checker.md), [bugs found by faults](bugs-found-by-faults.md)), and the promises listed three exceptions.

## Options
| Option | Why not |
|---|---|
| Keep void claims, and close each way of parting a commit from its branch | Tried after seed 8010. Inboxes still deliver a writer at a time, and seed 9103 then failed on a boat |
| Stations wait, and boats go on presuming | A hostile boat could hand another a commit with a false claim, and all that the other wrote afterwards would wait for ever |
| Boats carry whatever their own logs can't prove | Boats on different bases could seldom read each other's commits at sea |
| **Stations wait, and boats want proof, for which stations sign** | Chosen |

## What changed
- A plan leaves out any run whose claims are not proved to be met (`history/claims.go`). Void claims and their entries in the log are gone.
- A boat joins versions by numbers, as before, but takes the result as its head only once it is proved to have lost nothing (`atlas/join.go`).
  Without proof a swapped commit is carried, and `commit --root` exits 3.
- A station signs each root's pedigree. Boats pass these **vouchers** on in swaps, so one can prove at sea that its base holds a base that it never had.
  What only a boat says of a run is fetched and checked first.
- A station defers only carried runs. Deferring a pending one would take it out of the caller's head, which must only grow, so the attempt fails instead.
- A swap leaves out commits by number. If one turns out to be on another branch, the boats swap once more.

It added 771 lines of product code and removed 570, and the three exceptions went. Its cost in time was not measured.

**The wrong guess** was that waiting had to be ruled out because a false claim could hold up honest commits. That is so only if an honest boat
builds on the false one. Once boats want proof too, a false claim holds up nobody but its author.

**The price.** A commit whose ancestor is really lost waits for ever, with its descendants. A boat without a voucher carries commits that it could have shown.

## Evidence
`TestRandomClones` in `internal/atlas` plays random histories of cloned boats and two stations that seldom meet, and checks that each root has its commits' ancestors and that
heads only grow. In `internal/attack`, see `TestACommitWaitsForTheBranchThatItHadSeen`, `TestABoatsWordIsNoProofOfAnAncestor`,
`TestABoatAtSeaReadsCommitsOnABaseThatItNeverHad`, `TestASwapBringsAShorterBranch` and `TestAPendingCommitIsNeverDeferred`.
