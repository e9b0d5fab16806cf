# Long queues, and deposals that cross

**Problem.** On [250 machines](two-sides-on-250.md#deposals-that-feed-each-other), a call that had queued for 3 minutes had the honest
sequencer deposed. More deposals followed, the stations came to differ on who was deposed, and four led at once.

The simulator shows the first fault as soon as it is given a long queue. These are the cases of `TestLongQueue_deposesNobody`, as first written:

| Fleet and load | Before: first deposal | After: the last call ends, with none |
|---|---|---|
| 100 stations, a tenth three times slower, three large calls each | 3 min 31 s | 14 min |
| 9 stations, two calls of 5 million edits each | 4 min 22 s | 85 min |
| 3 stations, one call of 12 million edits each | 5 min 5 s | 122 min |

## Evidence of progress
| Option | Verdict |
|---|---|
| A longer or slower count | [Tried](deposing.md#a-queue-that-is-longer-than-3-minutes). Some honest epoch is longer still |
| Sealed roots with large calls in them | None comes during one long epoch |
| Several stations must agree | In a long queue they all do, and a starved one is alone |
| The station's own jobs move | Spared stations have none, and the sequencer orders half of them itself |
| Each station tells the partner of its calls, which checks their order | Exact, but the partner would need the sequencer's rules for turns, halves and held calls, and a new partner knows nothing |
| **The partner says that its side is at a large epoch** | Chosen. It is two numbers in a heartbeat that is sent anyway |

Only a station whose call has used half its patience opens a stream to the partner, so a burst that ends in time costs nothing.
The partner's side may be done long before the sequencer's, so each second of its work allows five.

That alone would let a liar repeat one epoch for ever, or starve one call in a busy harbour. So the station counts what passes.
An honest sequencer takes each station's calls in turn: beyond the epochs in flight and those that faults repeat, for which twelve are allowed,
fewer calls can pass than there are stations. A liar thus gains time only by keeping honest stations at real work, and only so much.
One huge commit buys it as much without leading, as [commits have no quota](bugs/there-are-no-quotas.md).

A small call that waits for another boat's large commits had only 30 s. It is now excused in the same way. That gives a liar nothing, as it could give that call a ticket.

**Wrong guess:** that only large calls needed this. Among 100 real stations that all restarted in a burst, one small epoch took the partner's side 29 s.
A small call behind it had the sequencer deposed. The partner now tells of both lanes.

## Why the stations differed
- A deposal was heeded only against the station's own sequencer, and not too soon after the last. One that missed it never heard again.
- The second deposal pardons the first station, which then leads and must tell the rest. But they held it deposed, and so ignored it.
- A pardoned station still had its old waits against it, everywhere but at its accuser. So it was deposed again once the gap had passed.

Deposals now have numbers, and heartbeats carry them. One station's word is heeded as before, since those limits are what stop a liar.
But a later deposal that *two* stations go by is taken up at once, as one of them is honest. A follower that hears of it from one asks two more.

**Wrong guess:** that this order was enough. In 2 of 60 seeds of `TestCrossedDeposals_endInOneSequencer` two still led after 50 s.
In one, two stations named the same one under different numbers, and so didn't count as two. The lower number is now taken. In the other, the later deposal was one station's
alone. A station that leads by a deposal which most don't follow now gives way to an earlier one after 10 s. Then 600 seeds had one sequencer.

## The work in flight
`TestDeposal_keepsTheWorkOfLargeEpochs` deposes the sequencer of 9 and of 30 stations at five moments of a backlog. No segment is built twice, on either side. That needed no change.

In that real run the next sequencer did find the work, but threw it away 40 s later, when its own side had the root. The sides had been drawn while few stations were
ready, about 71 against 29. Two more were then benched, and new sides were drawn. By the times, that was the rule for a crippled side, which compared it only with the other.
A side must now also have lost half of what it had.

## Three more, from a congested fleet
The simulator ran 48 large calls on 120 [congested](busy-is-not-slow.md) stations. The sequencer was paused, or lost power with a tenth of the fleet, at 5, 15, 30 or 45 s.
With no fault the slowest call took 76 s. Each figure is of one run.

| Fault | Change | Gain alone |
|---|---|---|
| A station that had been held up still vouched for the paused sequencer. That outranked the firm successor, which ended its term | A firm claim at first hand beats hearsay | 1.8 s with no sequencer, in the one run that was traced |
| With no epoch in flight, the successor drew sides from nothing, and 79 of 120 stations changed sides. The waiting calls' runs were then fetched and sorted again | It starts from the last sides. 11 change | The four faults before the first epoch: 101, 103, 112 and 123 s became 103, 83, 87 and 90. The simulator overprices such a fetch, as it sorts nothing ahead |
| The epoch after an inherited one must hold the tip too, and its backup didn't say so. A second change of lead began it again | The backup names that tip | 102 s became 88, in the one run with such a change |

Turns are now dealt again before every large epoch, if any call has come. They were only once a quarter of the queue was new, so a boat could wait behind any number of one station's calls.

## What is left
- A station that reaches its sequencer only by a relay knows no partner. In a long queue it deposes the relay, which moves no lead.
  Having the relay name the partner was tried, and taken back: the sequencer was not deposed in 30 minutes without it either.
- Large work that needs no partner, such as making lost segments again, excuses nothing.
- In about half of the congested runs the successor was a slow machine, benched itself within 15 s, and handed on again. One paused at 5 s still cost 26 s, and one that lost power at 45 s cost 30.
