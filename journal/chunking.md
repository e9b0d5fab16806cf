# Chunking: where a node ends

## The problem
A scattered port call changes about one entry in each leaf that it touches, so a station's work is the number of
leaves rewritten times their size. Boundaries must depend on the entries alone, or roots would differ between peers.
A rule that remembers how full the node is gives even sizes, but then one insert can move the next boundary, which can
move the one after. The target is at most 1.2 leaves for one edit on average, and 3 at p99. Values are typically 350
bytes, but can be several MiB.

## What was tried
`go test ./internal/prolly -run '^$' -bench Shapes -benchtime 1x` models each rule on 2^20 entries whose sizes vary
by ±20%, with 20,000 edits of each kind. Nothing is stored. Cells are mean / p99; "kB an edit" is the leaves rewritten.

- *weight, shape k*: a Weibull hazard of shape k over weight, where an entry weighs 1 + size/1024. Mean weight 32.
- *bytes*: shape 2 over exact bytes, with a mean of 32 × 350.
- *entries + cap*: shape 2 over entries, cut at 64 KiB regardless.
- *own size*: shape 2 over entries, plus a chance of 1/32 for each whole KiB of the entry itself.
- *chosen*: own size, and an entry of 6 KiB or more always ends its leaf.

| Entry | Rule | Insert | Delete | Update | Leaf kB | kB an edit |
|---|---|---|---|---|---|---|
| 350 B | weight, shape 1 | 1.03 / 2 | 1.00 / 1 | 1.00 / 1 | 11 / 51 | 22.1 |
| | shape 2: weight, entries + cap, own size, **chosen** | 1.08 / 3 | 1.05 / 2 | 1.00 / 1 | 11 / 27 | 14.7 |
| | weight, shape 3 | 1.16 / 4 | 1.13 / 4 | 1.00 / 1 | 11 / 21 | 13.7 |
| | weight, shape 4 | 1.27 / 6 | 1.23 / 5 | 1.00 / 1 | 11 / 18 | 14.0 |
| | bytes | 1.08 / 3 | 1.05 / 2 | 1.01 / 1 | 11 / 27 | 14.7 |
| 1 kB | weight, shape 2 | 1.12 / 3 | 1.07 / 2 | 1.03 / 2 | 22 / 53 | 29.8 |
| | bytes | 1.23 / 3 | 1.14 / 3 | 1.03 / 2 | 11 / 26 | 15.6 |
| | entries + cap | 1.15 / 3 | 1.12 / 3 | 1.01 / 2 | 32 / 66 | 42.7 |
| | own size, **chosen** | 1.08 / 2 | 1.04 / 2 | 1.01 / 2 | 25 / 68 | 35.5 |
| 4 kB | weight, shape 2 | 1.35 / 4 | 1.21 / 3 | 1.03 / 2 | 30 / 66 | 42.0 |
| | bytes | 1.81 / 5 | 1.47 / 4 | 1.11 / 3 | 12 / 22 | 19.0 |
| | entries + cap | 5.18 / 25 | 5.18 / 24 | 1.57 / 13 | 63 / 70 | 254 |
| | own size, **chosen** | 1.12 / 2 | 1.00 / 2 | 1.01 / 1 | 34 / 132 | 60.1 |
| 6 kB | weight, shape 2 | 1.48 / 4 | 1.29 / 4 | 1.06 / 3 | 31 / 67 | 46.3 |
| | own size | 1.15 / 2 | 0.98 / 1 | 1.01 / 2 | 35 / 140 | 61.7 |
| | **chosen** | 1.25 / 2 | 0.73 / 1 | 1.21 / 2 | 11 / 38 | 17.1 |
| 16 kB | weight, shape 2 | 1.95 / 5 | 1.49 / 5 | 1.14 / 4 | 34 / 61 | 56.4 |
| | entries + cap | 15.8 / 80 | 15.7 / 84 | 3.92 / 53 | 74 / 84 | 876 |
| | own size | 1.26 / 2 | 0.78 / 1 | 1.03 / 2 | 34 / 122 | 52.0 |
| | **chosen** | 1.00 / 1 | 0 / 0 | 1.00 / 1 | 16 / 19 | 10.7 |

Real trees agree (`go test ./internal/prolly -run OneEdit -v`; a leaf that vanishes whole counts as none):

| Value | Insert | Delete | Update |
|---|---|---|---|
| 350 B | 1.09 / 3 | 1.04 / 2 | 1.00 / 1 |
| 4 kB | 1.10 / 2 | 1.00 / 1 | 1.01 / 1 |
| 16 kB | 1.00 / 1 | 0 / 0 | 1.00 / 1 |

## Why this rule
Shape 2 is the steepest that meets the p99. Shape 1 rewrites fewer leaves but half as many bytes again, because an
edit tends to land in a long leaf. Sizes count only in whole KiB, so updating an ordinary record moves no boundary.
A boundary comes *after* its entry, so a node's end depends on its own rows, and an untouched subtree can be reused
without reading it or its neighbour.

**A wrong guess.** The first version was "weight, shape 2", on the idea that it would bound leaf bytes without
cascades. On a real tree of 4 kB values an insert rewrote 1.32 leaves, p99 5. A leaf of eight entries shifts its
thresholds four times as far for one insert as a leaf of 32 does. So size now adds odds that have no memory. A byte
cap is far worse: once most leaves end at the cap, each boundary depends on the one before.

**What it costs.** When a share p of entries ends a leaf, an insert splits one with a chance of about
p(1 − p). Sizes that straddle 6 KiB come near that worst case, and miss the mean of 1.2 (1.25); the 6 KiB step only
narrows the band where this happens. For entries of 1 to 5 kB the "bytes" rule rewrites more leaves but a half to a
third of the bytes, so measure again if such records become the usual ones. Keys chosen to avoid boundaries give
leaves cut at the cap of 256, where an insert cascades to the end of that run of keys or of the segment.

## Speed
`go test ./internal/prolly -run '^$' -bench 'Fresh|Rewrite|Scan' -cpu 1`, on one core of a shared AMD EPYC with SHA
instructions, for a segment of 65,536 values of 350 bytes in memory:

| Work | Time | Allocations |
|---|---|---|
| Change one entry in every leaf | 14.6 µs a leaf | 3.2 a leaf: one for the node, two in the source |
| Only copy and hash those leaves | 9.7 µs a leaf | |
| Build afresh | 0.44 µs an entry | 1 a node |
| Scan | 0.08 µs an entry | 3.5 a leaf |

Unchanged rows are copied in runs. Every key of a rewritten leaf is still expanded and hashed again: XXH3 was about 1%
of a rewrite in the profile, against 45% for SHA-256, so remembering old decisions isn't worth the code. Parsing rows
through `wire.Reader` was about a quarter, which is why `decodeRows` uses plain offsets.
