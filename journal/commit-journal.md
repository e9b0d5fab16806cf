# Small commits go to a journal

## Problem
A script may make 200,000 commits of one record each. They must cost at most 1 KB of disk each, the last must be as quick
as the first, and they should travel as cheaply as one large commit. A one-row commit costs Dolt 34-43 KB (a prototype
figure).

## Choice
A commit of up to 128 KiB is one entry in a journal: one write and one fsync, with no signature and no chunk. After
4,096 commits or 4 MiB, or when they must travel, the entries are sealed into one signed run with one block.

A signed run for each commit was not built. Its fixed fields alone are about 250 bytes before the credential, and a
block of one edit is 259 bytes against 47 an edit in a block of 1,000 ([edit-blocks.md](edit-blocks.md)).

## Measured
`go run ./tools/corebench --records 1000000 commits`; the table is among [the earlier figures](earlier-figures.md#200000-one-record-commits).

- **Disk:** 70-82 bytes a commit while pending, and 786-964 once they are in the documents and three indexes. That is for
  settling them all at once; a peer that settles after every few commits also rewrites leaves each time, which was not measured.
- **Puts** read nothing, and stay level: 0.59 ms at first and 0.61 ms at the end, with the folder in memory.
- **Patches drift.** A patch must find its record, so it looks into every sealed pending run: 49 by the end. Medians
  rose from 1.63 to 2.56 ms. Much of that is the machine, as the puts between them rose from 0.71 to 0.92 ms; against
  those, a patch went from 2.3 times a put to 2.8. In a profile, the parts that grow are opening the runs' sorted edits
  (160 µs a patch on average) and ordering the runs (120 µs). Settling resets both.
- **A sieve removes most of that.** Each run's sorted edits now get a Bloom filter when one record is first looked up in them.
  `go test ./internal/atlas -run xxx -bench PatchOver -benchtime 3000x`, three runs each, just before and at the commit that added
  it: with one pending run a patch takes 78-89 µs before and 75-88 after; with 49 runs, 543-586 before and 181-212 after. What
  still grows is ordering the runs, about 2.4 µs for each. Keeping one view from commit to commit would remove that; it is not built.

## What the tests found
`TestEveryReturnedRootSurvivesEveryFault` fails or tears every write and fsync of a short voyage in turn, in five ways.

- **A failed commit came back.** Its batch was in the pack when the fsync failed, a later fsync saved it, and after a
  restart the head held a commit that had been reported as failed. A failed save now writes the old head again, and a
  failed append seals the journal without it. If the disk refuses that too, the commit may still appear, whole.
- **A sealed journal was cleared too readily.** At start, a journal whose last commit was on the shelf was taken to be in
  the saved head. But a copy of the folder can seal the same commits, and hand them back. The journal is now always replayed.
  This one was found by reading, and has its own test.
- **Finding a writer's latest runs read all of them.** It took 7.6 of the 30 CPU-seconds of 5,000 chained merges, and
  grew with every sync. The scan now starts at the commit asked for.
