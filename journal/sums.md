# Sums that must agree before a root is made

**The problem.** A round could publish a well-formed root whose indexes lacked records, and call it fresh
([the hedge](hedging-builders.md)). Hashes prove that a tree is the one that was built, and not that it was built from all of its input.
Reverting the hedge closes one way to lose rows. A stream that ends early, or a field that another build reads as empty, is another.
With one station's streams of rows ending at once and without an error, `f704318` published a root both when they were edits and when they were derived rows
(`TestNoRootIsPublishedWithRowsMissing`).

## Options
| Option | Why not |
|---|---|
| Count or checksum the rows that each stream carries | The hedge's streams were all whole: one was never opened. And a row that removes an entry from a stale segment arrives intact |
| `verify --ashore` before each vote | It reads the whole root: 10 s of CPU for a million records ([verify](verify.md)) |
| Build everything twice, and compare | Twice the work, and both builders get the same list of sources |
| **Sums of effects, added over all tasks** | Chosen. It is the only one that was built |

`settle.Sums` has a count and four sums of 128-bit hashes. `Shop.Check` compares their total with the plan and the base's top tree.

| Sum | Must equal | Notices |
|---|---|---|
| Edits applied to documents | The edits in the plan's commits | A lost edit |
| Entries written to the other ranges, less those found in their place | What the documents' new states imply, less their old ones | A lost or altered row; an edit of a record that the base's index lacks |
| Anchors inserted, less those removed | The segments that begin, less those that end | A segment that is cut in the wrong place |
| Each task's span, old segments and result | The same, worked out from the base and the segments being assembled | A stale base; a task that is missing or counted twice |

## Decisions
**Sums by task, and not by builder.** In a small round three custodians build each index segment, in shares that overlap in any
way. Totals by builder can't be made to count each task once.

**A row carries its edit's place in the commit.** The first plan was to count distinct pairs of record and commit. But rows may arrive twice,
and a station takes a commit that has the same edit twice. Such a commit would never have added up, and applying a commit must not refuse.
Counting every row instead lets a repeat hide a loss. The place tells the two apart.

**Part of a run is counted from the run's first chunk,** which has each commit's number of edits. Whole runs, the usual case, need no read.
A repair of a fork counts the commits that it goes over again.

**XXH3 without a key.** These sums are against faults. A station that lies can report any sums, so a strong hash would buy nothing; `verify --commits` is for that.

**A block of rows has a checksum of its rows before packing.** Its Zstandard frames have none and a part of it is raw, so a flipped bit could decode to other rows.
The sums would notice that in a derived row, but not in an edit.

## Cost
One core of a busy machine; 200,000 generated survey edits on 500,000 records, settled by `sync` on a single station.

| | `f704318` | With the sums |
|---|---|---|
| CPU seconds, median of 7 (range) | 3.88 (3.57-4.19) | 4.09 (3.70-4.35) |
| The edits as blocks of rows | 12.19 MB | 12.99 MB |

The medians differ by 5%, which is within the spread of either. In one profile, XXH3-128 had 0.03 s of 4.08. The four bytes more for each edit are its place.

## What they don't show
- That an edit was applied rightly. A fault in the merge rule or in deriving keys is on both sides of the comparison.
- That a leaf holds what was handed to it: the sums are taken just before the tree is built. Each segment's entries are [counted afterwards](bugs/dropped-entries-make-a-wrong-root.md), which shows
  one that was dropped, but not one that was altered. That has the cause of [a hostile station's wrong root](bugs/what-a-hostile-station-can-send.md#still-open-false-rows), and is listed with it: nobody builds a segment twice.
- That an edit's bytes are those of its commit, if they were altered outside a block: edits are counted, not hashed.
- A fault that the base already has, until a commit touches that record. That commit then can't settle until the root is [recomputed](recomputing.md).
  We prefer that to building on the fault.
