# A small call must not cost more as the atlas grows

At 3 billion records there are 730,000 segments, and no station can list them for each root. The target is that a small
call costs each station at most twice as much at 730,000 segments as at 48,000.

## How it is counted
`smallcall_test.go` runs nine real stations in one process. We meant to make up a top tree of that size, but custody would then
have tried to fetch its segments. With four entries to a segment, 730,000 records make a wholly real one in a few minutes.

    go test ./test/e2e/station -run ASmallCallCosts -v -segments 730000

A call changes one record, and so four segments. It is counted until every station has seen to its share and has said so in its
status. Each figure is a mean over at least six calls. Heartbeats add to the bytes the longer a call takes, and have doubled a
bystander's, so the test allows for any more that there are with the larger atlas. `make test` counts at 1,500 and 23,000 segments, which is the same ratio.

## What it found
Status counted the station's segments by walking the whole top tree whenever the head had changed, and so did every scrape of the
metrics. From 1,513 to 23,017 segments, a bystander's fewest reads for a call rose from 99 chunks to 814. Status now remembers the count under
each node, and reads only the nodes that are new: 48 and 62 chunks.

| From 48,012 to 729,357 segments, in one run | Chunks read | Chunks written | Bytes sent | Bytes received |
|---|---|---|---|---|
| The boat's station | 102; 134 | 15; 22 | 10,663; 11,433 | 14,905; 20,689 |
| The sequencer | 140; 188 | 13; 21 | 22,423; 28,355 | 10,635; 12,018 |
| The witness that passes roots on | 75; 100 | 14; 21 | 16,173; 22,013 | 10,669; 12,482 |
| An owner | 80; 105 | 15; 21 | 9,266; 10,004 | 10,924; 12,268 |
| Another custodian | 82; 103 | 13; 21 | 8,158; 8,378 | 10,681; 11,786 |
| A witness | 71; 98 | 12; 19 | 7,984; 8,597 | 9,732; 11,183 |
| A bystander | 85; 100 | 14; 19 | 7,027; 8,585 | 11,597; 11,149 |

The most is 1.6x, as the top tree is taller. The bytes include heartbeats. An owner of a real segment, with 16,384 entries, does more than these at either size.

The first run at that size failed, with 808 reads on a witness. Stations check the copies that were shipped to them once they are idle,
and the test had not waited for them to finish with those of the load. It now waits until their reads have stopped.

The test first took the lowest or the median of four samples, and failed now and then. One call may read 47 chunks on a witness and the next 80,
at either size. And the witness that passes roots on sends twice as much as the others or more, so it is now counted apart.

For a while it also counted at only 500 and 7,600 segments. The ratio is the same, but a walk is then small beside what every call costs.
With Status made to walk the documents' quarter of the top tree, five of the seven kinds of station stayed within the limit, and the worst
read 2.4 times as much. At 23,000 all seven fail, with 2.5 to 3.7 times. Either size takes about a minute, so it is 23,000 again.

## A failure on a busy machine
It failed once under a load of 50, as a bystander read 63 chunks and then 142. That run left no trace. In 60 more, under loads of 40 to 200, it passed. A bystander read about 76 and then 102,
at fd2c534 and since. With each read traced to its caller, three things vary, and none grows with the segments:
- `MaximalRoots` takes roots in the order of their hashes. So a call reads 58 or 88 chunks by chance, and 82 or 112 in the larger atlas.
- A call that an inventory falls into reads each recent root. That is about 5 at first, and 20 to 35 after the earlier calls.
- If a heartbeat brings a root while it is still being learnt in another way, that is done twice, for up to 50 more.

A mean of six calls can so be low in the first atlas and high in the second. The test is unchanged.

## What still lists every segment
- Custody's repair pass does after a start, a change of roster or damage, once a day, and when it has noted 262,144 nodes and segments and forgets them.
- Status does after a start or a change of roster, and likewise when it forgets its counts.
- Verifying a root, rebuilding one and collecting do, by their nature.

Sending the log to a boat walks the inner nodes of the boat's old log. That goes with the number of writers, and not of segments.
