# What a cut sync keeps

**The problem.** Limited syncs never finished in four ways: a collection on the boat or on the station took the half-done
work, the newest root moved faster than they could follow, or the log's patch alone was more than the limit.

| Work | Chosen | Not built |
|---|---|---|
| A refresh | One note names the move that was cut short. Collections keep its root, and the next limited sync finishes it before it goes on to the newest. It goes when the head moves, or if that root can't be had | Recipes over the segments of any earlier try, which needs a base for each segment |
| The log | The hello gives a patch a third of the limit. Beyond that the boat fetches the nodes of the noted root's log | A cursor in the patch. It would save bytes where few writers in each leaf have written, but needs a note of its own, and collections would have to keep a log that no root has |
| An upload | The station lists a member's broken runs beside the starts of its chunks, for 30 days | A longer grace for everything that nothing names, which would also keep abandoned segments |

**The cost.** A limited sync may move the head twice. Where a patch doesn't fit, the nodes can be thirty times as large as
it, up to the whole log. Only the station that took the upload keeps it, and it makes no list if it crashes.
