# Epochs: the second shore

**Problem.** [Rounds](settling-rounds.md) were serial, and all or nothing. One fetch that timed out threw away everybody's work. The coordinator looked
through all waiting calls at each step, so with 250 stations and 1,500 calls its one core did nothing else, the others took it for dead, and
[the load never ended](scale.md). Its decisions were spread over goroutines, locks and timeouts, so that a fault showed only in real time and did not replay.

**Aim.** Work has a name, and its result depends on nothing else. A timeout changes who is asked, and discards nothing. No station's work for a call grows
with the queue. The protocol is state machines. [docs/protocol.md](../docs/protocol.md#an-epoch) describes what was built.

## Choices
Unless a row has figures, it was reasoned and not built.

| Question | Chosen | Passed over, and why |
|---|---|---|
| Who lists an epoch's segments? | The sequencer's station, from the top tree and a short cover of each call's keys | Each owner for itself, as proposed. The next epoch starts on a partial root, so that would have to be spread to every station first, megabytes of it, before anything could start. Listing goes with the segments that change, and did not show in the 250-station load |
| Who builds a segment? | Whichever of its three custodians has least so far | A fixed owner for each group. Segments' sizes vary as widely as their mean, and a hot species falls in few groups. With weighing, the busiest of 26 stations had about 1.1 times the mean of rows |
| How does a call say where its edits fall? | Paths in the top tree that its station had, which stay valid as the tree changes | A bitmap of groups. That names the stations but not the segments, and 250 stations have 15 million ordered groups |
| How do epochs overlap? | The documents alone make a partial root, on which the next epoch's documents are built | Naming bases by epoch, so that owners keep chains of unpublished segments. A partial root is an ordinary tree, and `settle` needed no change |
| What waits at the sequencer? | Only offers that it can work on, and a bounded share of each station's. Others are returned, and offered again | Parking them there, as the rounds did. Each parked request had to be looked at after every root, which was the square |
| How does a station know that a root is fresh for a call? | The answer names the call's number | Broadcasting a high-water mark for each station with the root. It would grow with the fleet, and small and large calls end out of order |
| What if an epoch can't finish? | It is cut again in halves, until the calls at fault are alone | Working out which runs need the missing group. That is known for documents, but for indexes only once the documents are built. Halving needs no theory of the fault, and also isolates a commit that spoils the sums. **It delays the innocent:** [25 s against 7](simulator.md#results) |
| How does a new sequencer find finished work? | The next in line holds the offers of the large epochs, and makes the same ones | Keeping epochs on the witnesses' disks. Losing them only costs time, so they need no disk. In 90 simulated failures no large job was built twice |
| Who says that a run is in hand? | Its other holders | The sequencer, which would hear from every inbox every 2 s |

### Why not Raft
A consensus library would give one sequencer and one order of epochs. We need neither: any order gives the same root, so two sequencers only waste work.
And it would take away two things that we do need. Both sides of a split must go on settling, where Raft stops the smaller. And a station may come back with an
old or empty disk, where Raft assumes that a disk never goes back; etcd and dragonboat stop on a lost log (etcd#10254 and dragonboat#256, which we did not
reproduce). What must not be forgotten is only which roots were called fresh. [The witnesses](freshness.md) do that in one round trip. We did not build the Raft version.

The other large alternative, [leaves of keys and digests](thin-leaves.md), was prototyped and lost.

### What went
The coordinator's lingering for uploads that were about to end, with its forecast and the `expect` method; starting a round over with a larger batch; sharing
one request among calls without commits; building small index jobs on all three custodians and comparing them; offering a run before it is on two
disks; and the retrying of whole rounds. The last two but one each saved a small call a round trip, and small calls are slower for it (below).

## Measurements
MEASUREMENTS

## Wrong guesses
- **That overlapping epochs would make a burst faster.** The estimate was 38 s. The first version took 60 s where the rounds took 51 beside it. A burst of ten calls
  costs each of 26 stations about 29 s of its one core, the network's tunnel included, however that is ordered.
- **That a job could wait for all its rows.** The rounds started on a segment once every source had passed it, and we dropped that as one mechanism too many.
  Every owner then waited for the slowest holder, with an idle core. It is back (`d110210`).
- **That the next epoch should be cut as soon as it can be.** The second epoch of a burst was then cut a moment before the last uploads ended, and they made a third.
  It also shared the cores with the first one's indexes, which delayed those calls and gained nothing. It is now cut when half of those jobs are built (`2089312`).
- **That a segment's cost is its rows.** One that splits must be fetched from its old group and shipped whole. Those made the slowest jobs, and are now weighed.
- **That [putting off the third copy](third-copy.md) would help.**

[The simulator](simulator.md) and [a rogue station](attacking-the-epochs.md) found the bugs.

## Not solved
- A sequencer whose disk hangs still answers on its streams, so nobody takes its place. Calls are told so after 45 s.
- A station that can reach everyone but the sequencer has no other way to it. Its boats' commits are safe, and are settled from their other holders.
- An owner whose well-formed results spoil the sums gets the same share again, as nothing shows whose result was wrong.
- Each stage ends with 3 to 7 s in which most stations wait for the slowest.
- Nothing bounds the size of an order, and a `Hello` or an `Offer` of over 80 MB is dropped without a word.
