# An idle sequencer, and a lone call, among 250

**The targets** are 5% of a core and 250 MB for an idle sequencer of 250 stations, and 0.4 s of the fleet's CPU for a lone call of ten edits.
**Only the memory is met.** This entry says where the rest goes. Nothing was changed then; [one beat](one-beat.md) came later.

The fleets ran on one machine whose cores were 83 to 88% busy with other work, which inflates CPU times. Each figure is of one run.

| | `d3ab02e9`, 250 stations | Now, 250 | Now, 110 |
|---|---|---|---|
| Idle sequencer, % of a core | 17 | 17 | 13 |
| Its memory, MB | 518 | 164 | 110 |
| A lone call, s of the fleet's CPU | 1.8 | 2.4 | 0.58 |
| Of that on each ordinary station, ms | | 9 | 5 |

The run of 250 had not finished splitting its homes when its calls were measured.

## The idle sequencer
It gets 500 pulses a second, and sends 250 heartbeats and 62 pings. Its state machines take 13% of its time, and no other function of ours
stands out: the rest is system calls, TLS and waking goroutines. The profile shows nothing that grows with the square of the fleet.

So a third of the cost needs a third of the messages. Pulses could rest while there are no calls, but the first call would then have to wake every station, and
would not know which have stopped meanwhile. A shore with thousands of boats never rests, so that was not built.

## The lone call
These are shares of 60 ordinary stations' profiles, taken together during 91 calls. About a third of the whole is their idle cost.

| Step | % |
|---|---|
| Go's scheduler | 23 |
| Comparing the two top trees, to find the station's own new segments | 15 |
| Receiving and storing the broadcast. Of that, checking the seal is 3 | 7 |
| Taking in the root | 7 |
| Syncing the store twice, with the restart marker. Half of that is within the row above | 6 |
| Collecting garbage | 6 |

No step is worth more than a sixth, and the target needs five sixths to go. That takes a station which has no part in an epoch not taking in its root at all,
until it is asked or some seconds have passed. Its copies, its `Holds` and its boats' queries now all count on it having each root at once.
The smaller step is for the broadcast to name each new segment's custodians, so that the others needn't compare the trees.
