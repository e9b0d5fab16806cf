# Four minutes without a root, in the load at full size

**What was seen.** At `a518bc76`, 250 stations loaded 20 million records every 63 s, with four benchings in seven minutes. Then no root came from 05:47:44 to 05:51:46. Nothing was lost.
This is traced from the logs and final counters of 225 stations. The other 25 were not fetched, and no machine kept counters by the second.

## The timeline
| Time | What happened |
|---|---|
| 05:47:35 | One station is benched for its link. Its shares of two epochs go to about 20 others, in small parts |
| 05:47:44 | The older of those epochs is sealed, and its calls are answered |
| 05:47:47 | Two more are benched for their links, one on each side |
| 05:47:49 | So the other side's copies are in doubt, and **three published epochs redo the shares of every benched station,** urgently |
| Until 05:48:43 | Five more are benched, as silent, or for their links or disks. A ninth answers no ping |
| 05:48:15 on | The epoch in flight needs their rows again, and so their runs sorted again. For seven runs, only stations that don't answer may have a copy |
| 05:49:24 | One run has been lost six times. **The epoch fails,** and is cut in halves |
| 05:49:36 | The last warning of an unreachable station |
| 05:50:48 | The partner's side has the first half's root |
| 05:51:46 | The sequencer's side has it too. Until 05:50:45 it had also built 409 jobs of the published epochs, of which 402 had four segments or fewer |

So two minutes went in waiting for nine stations, one in building half an epoch again, and one more on the side that was redoing sealed work. That this work caused the last is inferred.
The sequencer and the partner stayed, nobody was deposed, and no station but those was benched meanwhile.

## Why the nine did not answer is not known
Seven of them have counters. Each served 1,100 to 1,800 bulk walks, for 26,000 to 35,000 s in all. The eighth busiest spent 1,100 s on them, and the median station 36.
Yet they used little more CPU than others, and sent about as many bytes. They could not open connections, and one heard of its own benching 71 s late.

| Guess | For | Against |
|---|---|---|
| **Benching passed along their groups.** A benched station's work goes to those that share its segments, and all stand-ins fetch from those | They fell one after another, over a minute. Seven runs had no copy elsewhere, so some share groups. Two had parts of an earlier one's shares | The second to fall had no part of the first one's. They sent few bytes for stations that were swamped |
| **Their machines' network failed,** as on one host, and the walks only piled up | The few bytes, and the failed connections | Nine by chance would seldom hold all copies of seven runs |

The roster was not kept, so their groups could not be worked out. The next run should keep it, and each machine's counters.

## What was changed
**Neither change has run on real machines,** and the simulator, whose streams don't slow each other, can't show the stall.

| Change | Test |
|---|---|
| In a large fleet, a station is not benched for slowness while one that shares a group with it is benched. Silence still counts. That would end the first guess's chain | `TestBench_takesOneOfAGroupForSlowness` |
| A sealed share is made again only if a benched station of the other side shares a group with its owner. Before, any did. If the nine share groups, this would have saved only a part | `TestASealedShareIsMadeAgainOnlyIfItsTwinIsOutOfReachToo` |

## What is left
- **An epoch fails for one run that it can't sort again,** although most of its rows are built, and its holders are up. It should wait for those, as it does for old segments, or go on without that call.
- **What is made again after a root goes to a stand-in for each segment,** as readers look for it there. Each such job pulls from a whole side. They should be few, and tell the readers.
- **That work is urgent, even while nothing waits for it.**
