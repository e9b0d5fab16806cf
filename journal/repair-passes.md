# What a repair pass costs

All figures are single runs. Unless it says otherwise, other work kept the machine's 32 cores at a load average of 50 to
230, so CPU seconds are firmer than times.

## Copies that came late
In [a recorded run](promise-checker.md#with-the-small-vote-benching-and-corrections), `all_copies` was still false 90 s
after the last fault. `copies 4` had been given, in an atlas of 81,200 small segments. No station had logged a failure in
that time. We got the same without any fault: six stations of one thread, 330,000 records at 4 segment bits, ten large
roots and 150 small ones, and then `copies 4`. Each station has 54,000 to 66,000 segments to fetch.

| Cause | Change | Seconds until `all_copies` | CPU seconds a station |
|---|---|---|---|
| | Before | 173 | 38 |
| A batch had 32 segments however small, and cost two round trips and a flush. A refill used a fifth of its processor | A batch goes on to 32,768 entries or 2,048 segments | 37 | 21 |
| Each station took the others' refills for calls, and gave way to them. Each version of a top node had all its marks looked up | A walk of upkeep is no call. A pass remembers the marks that it has found | 48, at a higher load | 16 |
| Looking up marks was still half of a pass | A full pass reads them in order first | 19, at a lower load | 11 |
| Each of 16 roots held a list of all that it lacked | It lists 8,192 segments at a time | 21 | 11 |

The second row also has the changes to scans and signatures below. The last change bounds memory by arithmetic only: the
peak stayed at about 580 MiB.

We took the batches for the whole cause at first. With only those changed, the recorded run's seed still took 55 s of calm,
at 81,154 segments. With all changes it took 10 s, at 63,031. A seed doesn't fix the timing, so those are not the same run.
`TestRepairPass` counts the requests, and `TestAWalkOfUpkeepIsNotAwaited` has the second cause.

## A pass follows what changed in the station's share
The copier reads every top node that a root adds. The pass then read them all again, and looked up each of their anchors.
Comparing the trees a second time would read twice as many nodes, to spare look-ups that cost less than that. So the copier
leaves a list of the changed segments that are the station's own, or whose anchors are new, and the pass checks only their
marks. For a rewrite of 6,000 records, five stations' passes had read 980 nodes. They read no more than for 100 records,
give or take ten.

The copier could have pinned the new anchors' homes itself. But it runs earlier than the pass, and a home that arrives
after its pin costs a full pass.

## Not built: a station that holds only its part of the top tree
**Every station still receives and reads every changed top node.** A lowest node lists about 32 segments, so 730,000 segments
make about 23,000 of them, and 740 nodes above. A call that changes two segments in seven leaves a node alone with a chance
of (5/7)³², or 1 in 47,000. So it changes all of those that list documents. At about 55 bytes an entry, the whole tree is 40 MB.

| Design, for 250 stations and four copies | A station's part of the lowest nodes | MB, if all change |
|---|---|---|
| Today | All | 40 |
| Those that list one of its segments | 1 − (1 − 4/250)³² = 40%, or less where splits have stayed together. Of 26 stations, 99.5% | 16 |
| A lowest node has custodians, by its first anchor, and they tell each segment's custodians of its entry | 1.6%, and as many entries again | 1.3, and 1.3 for the nodes above |

Only the third is worth building. It would go like this:

1. All stations get the nodes above the lowest. A lowest node is copied, marked, confirmed and collected as a segment is.
2. For a root, a station asks one custodian of each changed node for the entries that are its own. That is a request to each
   of about 60 groups. The answer names the node's hash, the roster and the sum of the homes.
3. A station is whole for a root once it has an answer for every lowest node, and holds those segments. It saves the answers,
   as a collection needs them to tell which marks are retained.
4. Queries, recipes and the sequencer fetch lowest nodes as they fetch segments, and cache them.

It has three costs. An entry can't be checked without its node, so a faulty custodian could hide a segment from its keepers,
unless two are asked. A cold query gains a round trip ashore. And a new sequencer must fetch 40 MB before its first scattered
call. It changes what `all_copies`, collection and replay rest on, so it needs the simulator first.

## A new station among many collected roots
[Adding a station](old-roots.md#roots) after 5,000 roots had cost 4.2 to 4.9 times the CPU that it did after 500.

| Cause | Share of the new station's profile | Change |
|---|---|---|
| Every scan of metadata visited all names written since the last checkpoint, and there is a scan for each writer and each bucket of roots | 15 to 20% | Those names are sorted when a scan needs them |
| A run's signature was checked three times, and its author's credential, which has two, once for each run | 12 to 30% | Once for a run, and once for a credential |
| A change of placement made the next collection walk every old log | A tenth to a quarter of the other stations' | Whole logs keep their times |

Two runs with these changes gave **3.4 and 1.8** (2.8 and 9.6 s of CPU; 1.9 and 3.3). The second had the last two changes of
the first table too, which should matter little here, so we take the difference for the machine's load. **That doesn't show a
ratio under 2.** The station's share does grow: it receives 4 MB, and then 20.
Two later runs, with no change aimed at this between them, gave 4.5 at a load average of about 170, and 1.9 at one of 5. The first's profile was flat: collections took 18% of the new station's CPU, fetching runs 16% and checking them 11%.
Each root adds a run, and a fourth station keeps three quarters of them. With a retention of 2 s, a slower run also has more collections, which may explain the spread.

Other costs at two sizes, before the changes here:

| | Small | Large |
|---|---|---|
| A new station's notes of others' runs, after 1,000 and 12,000 runs | 0 | 0 |
| The others' CPU seconds for `retire`, with 500 and 4,000 runs | 0.13 | 1.4 |
| The sequencer's CPU seconds for a scattered call, at 20,000 and 200,000 segments | 0.16 | 1.2 |

## `retire`
Before a station gives up a segment, each custodian hashes its own copy. It remembered only inner nodes as read, so each
version had all the leaves under a changed node hashed again. It remembers leaves too, takes the versions of a segment one
after another, and yields at each node. `TestVoucherReadsWhatVersionsShareOnce` counts the reads.

Its gain for calls during `retire` has not been measured.

## The disk under a retention of 20 s
`bench busy --records 122880 --for 40s` ran on a machine of 32 cores that had only two other runs of it, for the first four
minutes. It made 95 to 151 calls a minute, and every answer was right.

| Phase | 1 | 2 | 3 | 4 | 5 | 6 | 7 | No calls |
|---|---|---|---|---|---|---|---|---|
| Mean MB of all disks | 1,867 | 4,790 | 4,587 | 5,070 | 7,256 | 6,080 | 6,653 | 5,429 |

The steep rise ends after a minute. The disks then gain about 530 MB a minute, or 4.4 MB a call. Commits are kept for good, and
[an earlier run](old-roots.md#upkeep-under-load) put them at 3.6 MB a call. So old trees seem to level off, but the two were not measured apart.

**The other two runs had not levelled off.** They had 2 million records, of which each call rewrote a sixth, and passed 20 GB
within four minutes, before and after the changes here.

## What still follows age or size
- **Six stations with a retention of 10 s passed 700 MiB at about 450,000 segments,** of which each kept over half in several versions.
  Three that we looked at had peaked at 800 to 860 MiB. Collections took 2 to 5 minutes, and calls of 100,000 records up to 217 s. That was
  before the changes here, and has [an account of its own](many-segments.md#under-large-calls). In the fleet of the first table a collection holds 75 MB, a third of it in maps of marked and listed segments.
- Every station has every root's name and chunk. A start reads the names once, and a new station is sent them by each witness.
- The first collection after a start walks every log that the station has.
- Each collection goes through all the station's runs, marks and chunks, and all retained roots. The pass after it walks the head's
  whole top tree and log, as does each pass of `retire`, for the top trees.
- A new station walks the head's whole log. The pages of homes are never joined.
- Claims and used tokens are read and sent whole.
- An older version of a segment is fetched by walking all of it.
