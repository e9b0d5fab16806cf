# A small call must not cost more as the atlas grows

At 3 billion records there are 730,000 segments, and no station can list them for each root. The target is that a small
call costs each station at most twice as much at 730,000 segments as at 48,000.

## How it is counted
`smallcall_test.go` runs nine real stations in one process. We meant to make up a top tree of that size, but custody would then
have tried to fetch its segments. With four entries to a segment, 730,000 records make a wholly real one in a few minutes.

    go test . -run ASmallCallCosts -v -segments 730000

A call changes one record, and so four segments. It is counted until every station has seen to its share and has said so in its
status. Each figure is the lowest of at least four, as heartbeats add to the bytes the longer a call takes. So the test does not see
work that is done only for some roots. `make test` counts at 1,500 and 23,000 segments, which is the same ratio.

## What it found
Status counted the station's segments by walking the whole top tree whenever the head had changed, and so did every scrape of the
metrics. From 1,513 to 23,017 segments, a bystander's reads for a call rose from 99 chunks to 814. Status now remembers the count under
each node, and reads only the nodes that are new: 48 and 62 chunks.

| From 48,012 to 729,357 segments, in one run | Chunks read | Chunks written | Bytes sent | Bytes received |
|---|---|---|---|---|
| The boat's station | 78, 102 | 14, 21 | 9,619, 9,101 | 11,583, 13,233 |
| The sequencer | 131, 165 | 13, 20 | 20,695, 27,001 | 8,239, 9,230 |
| An owner | 56, 80 | 13, 20 | 6,108, 6,384 | 7,920, 9,345 |
| Another custodian | 55, 79 | 13, 20 | 4,820, 5,545 | 7,713, 9,461 |
| A witness | 62, 79 | 12, 19 | 5,070, 5,833 | 8,182, 9,280 |
| A bystander | 60, 84 | 12, 19 | 4,876, 5,344 | 6,965, 8,620 |

The most is 1.6x, as the top tree is taller. The bytes include heartbeats. An owner of a real segment, with 16,384 entries, does more than these at either size.

The first run at that size failed, with 808 reads on a witness. Stations check the copies that were shipped to them once they are idle,
and the test had not waited for them to finish with those of the load. It now waits until their reads have stopped.

## What still lists every segment
- Custody's repair pass does after a start, a change of roster or damage, once a day, and when it has noted 262,144 nodes and segments and forgets them.
- Status does after a start or a change of roster, and likewise when it forgets its counts.
- Verifying a root, rebuilding one and collecting do, by their nature.

Sending the log to a boat walks the inner nodes of the boat's old log. That goes with the number of writers, and not of segments.
