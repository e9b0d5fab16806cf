# Refreshing a kept area

## The problem
A boat that goes on keeping its area should pay at most 3x the compressed records that others changed there, plus 2 MB.
The first version fetched every changed leaf whole. A boat that nobody else had disturbed downloaded 15 to 97 MB after
its own 200,000 edits, and one record changed by another boat cost a leaf of 32 and the nodes above it.

## Options
1. **Whole leaves**, in three steps: top, inner nodes, leaves. Built; it remains as the fallback. Commit `a9d405a` has only this.
2. **Fingerprints.** The station sends the inner nodes, the rows whose dots the boat's old head doesn't cover, and a byte
   or two for every other row. It needs no old tree. Not built, because of a sum: an inner entry is about 55 bytes, so a
   kept million records have 1.7 MB of them, and a few thousand scattered changes touch nearly all. Fingerprints add 32 to
   64 bytes a changed leaf. They can't be left out either, as a record that others deleted or moved away leaves no dot in an index.
3. **Recipes** (`internal/recipe`). Chosen. A custodian compares the old segment with the new, and tells the boat how to make
   one from the other: subtrees that stay, rows to copy, where its own rows go, and the rest in full. The boat makes the
   inner nodes too, so no hash is sent but the segment's, which checks everything. It takes two round trips, however many
   segments: one for the top tree, one for the recipes. Up to eight kept areas share them.

The boat works out its own rows while it uploads, when its CPU is idle. It picks each by two bytes of the key's hash, since
another boat may have moved the record. One byte would halve that 400 KB, but go astray once in 256 such moves, and a
recipe that goes astray costs the inner nodes of its segment.

## Measured
    portcall --records 1000000 --stations 4 --boats 3 --earlier 300 --results 20000 --rtt 150ms --keep-on [FLAGS]

One run each, on 8 cores of a machine that was overloaded by other work. "Down" is all IP bytes to the boat during `sync`,
with the acknowledgements of its upload. A boat's root holds the boats that settled before it, so "others" varies between
runs; the table pairs boats for which it was the same.

| Flags | Kept | Others, MB | Allowed, MB | Down, whole leaves | Down, recipes | Boat CPU s, whole → recipes |
|---|---|---|---|---|---|---|
| none | 120,000 | 0 | 2.0 | 14.92 | 0.76 | 2.9 → 3.7 |
| none | 120,000 | 14.13 | 44.4 | 22.37 | 9.09 | 4.3 → 4.8 |
| `--profile scattered` | 400,000 | 0 | 2.0 | 41.02 | 0.83 | 6.9 → 5.1 |
| `--profile scattered` | 400,000 | 21.93 | 67.8 | 48.61 | 16.00 | 7.9 → 9.0 |
| `--contested` | 120,000 | 0 | 2.0 | 14.89 | 0.79 | 3.0 → 3.4 |
| `--contested` | 120,000 | 38.35 | 117.1 | 32.79 | 21.68 | 5.4 → 6.0 |
| `--contested --moves --boats 2` | 120,000 | 18.74 | 58.2 | not run | 8.48 | 4.6 |
| `--one-record --boats 1` | 120,000 | 0 | 2.0 | not run | 1.23 | 2.8 |
| `--profile scattered --keep-all --edits 2000 --boats 4` | 1,000,000 | 0 | 2.0 | 6.14 | 0.25 | 3.2 → 2.1 |
| the same | 1,000,000 | 0.83 | 4.5 | 17.20 | 0.82 | 5.2 → 2.4 |
| `--profile scattered --keep-all --boats 1` | 1,000,000 | 0 | 2.0 | 97.37 | 1.56 | 17.2 → 7.3 |

No recipe went astray in these runs. The last five rows were measured after stations began to pad the downlink, which adds up
to 0.46 MB; the first six before. Every `sync` was quicker too, but the machine's load varied too much to say by how much.

## What is left
- The boat's own edits cost two bytes each, and a few more for each leaf that they are alone in. The last row is the closest
  to the limit; some 300,000 own edits spread over a large area would pass it.
- If the stations have collected the boat's old root, there are no recipes, and the boat fetches whole leaves.
- A record that another boat patched is sent whole. The allowance is in whole records, so a delta by field wasn't tried.
- Finding the old state of its own edits makes a boat read through an area kept in an index once, during the upload.
  For a small call with a very large area, that may outlast the upload.
