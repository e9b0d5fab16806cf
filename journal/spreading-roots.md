# What a round costs its coordinator, and how its root spreads

At 200 million records there are 48,000 segments and 250 stations of one core. Before running that, we went through a round with
those numbers. The sizes in the first column are arithmetic, not measurements; [scale.md](scale.md) has what the runs then showed.

| Would have cost | Why | Now |
|---|---|---|
| 27 MB in, and 9 million spans to sort | Each of 250 builders of scattered documents listed the 36,000 cells that it touched | A bitmap of 6 KB each |
| 1 MB for each scattered call | Its offer had a span for each of 12,000 cells | Neighbouring cells join |
| Reading the whole top tree, on every builder of every small round | They reported by cell, although their rows came inline | No grid unless rows stay behind |
| A pass over 48,000 tasks for each of 1,000 reports | | All waiting reports are taken in first |
| Up to 3.4 MB to each of 250 stations, for each root: 34 s of a 200 Mbit/s link | Everyone fetched the new top nodes from the coordinator | Feeds |

## Feeds
One small scattered call touches 2,500 segments, and so nearly every node of the top tree. Every station needs them, as any boat may
ask any station for that root.

| Option | Against it |
|---|---|
| Stations fetch the parts that their boats ask for | Two or three more round trips in every query, and the coordinator is the source for a herd |
| Stripe the frames over many stations, which each send theirs to all | Two hops at any size, but 62,000 messages a root, and a lost stripe reaches nobody |
| A tree drawn for each root, with the waiting stations near its top | A small root can overtake the large one that its deltas are based on. Every edge is a cold connection |
| **A fixed tree of standing streams** | Three hops to the last station |

Only the last was built. Order comes free with the stream, a follower chooses its own parent when one is down, and nothing that must be
right depends on it. The witnesses are its first level, as they get the frames with the vote anyway.

## After a failed round
Its requests used to be retried one at a time, so that one which can't settle holds up no other. With 100 stations on one overloaded
machine, a failed round of 12 turned into rounds of one call each, of 4 to 40 s. Now a lost holder of edits costs only its own
requests a retry, and otherwise they are retried a quarter at a time.

## The third copy
A round ends at two copies, so the third may still be on its way when the next begins. Three things made that worse:

- A builder waited whenever one receiver was 8 MiB behind, and so did its other receivers. It may now run 96 MiB ahead.
- The next round's deltas could arrive before their bases, which the receiver then fetched whole. They now wait their turn.
- In a small round the third custodian fetched whole segments, and all its other tasks waited: 0.3 to 0.6 s with 16 stations. It now declines those tasks.

None of the three was timed on its own. Deltas were also shipped as stored, each too small to compress. Compressing them 96 KiB at a time
took a burst of twelve survey calls from 5,475 MB sent to 4,918 MB (single runs, with other changes in between).
