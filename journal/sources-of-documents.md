# The stations that a stage of documents waits for

## The problem
On 100 one-core stations, the documents of 40 calls took 6.4 to 9.2 s, of which the median station was busy for 4. Those of 11 calls took 6.5 s, and it was busy for 1.6. Each call's sorted edits are on one station of each side,
and serving them costs that 1.1 s. The last to end had taken or sorted three or four calls, or shared its groups with witnesses, and everyone waited for its rows.

## What was changed
| Change | What it gains by itself |
|---|---|
| **Each station's calls are sorted by its opposite** on the other side, and not by the run's first custodian there | No station held over two of 38 calls, where one had four. It costs most calls a third relay, of 9 MB |
| **A holder builds its own call's new segments,** as far as its custody leaves room in a mean share. A survey's new ids lie together | It pulled 26,000 to 73,000 rows of its 175,000. Their segments are copied twice more, when no boat waits. A load gains nothing, as its calls' ids are mingled |
| **A holder that sends more than the usual one gets less** | Holders of scattered calls had 66,000 to 94,000 rows, and ended with the rest |
| **A sorter reads its own rows in place** ([the bug](bugs/a-sorter-pulls-from-itself.md)) | Without it, two thirds of the rows that were to stay put went through a stream all the same |
| **Witnesses build.** They were spared for the top trees, which have long had a tree of their own | Their fellows had 1.3 to 2 mean shares. In the model the slowest call gains 1.4 s among 100, and 1.9 among 250, where the worst of four seeds goes from 71 s to 62. The simulator's slowest small call loses 0.2 s |
| **The partner neither takes nor sorts a large call** | Not measured. With two calls in hand, its side's rebase took 2.8 s, and the other's 1.3 |

All apply from 100 stations on, and the partner sends calls on from 25. With the first three and the witnesses, the median station was busy with the documents for 3.0 s in place of 4.0.
**The stage was no shorter in that run:** one station with two calls was busy for 8.2 s, where the other seven with two needed 3 to 4.

## Lone custodians
With four sites, two on each side make every group two and two. But the sides are drawn again and again while stations join or become ready, and the last drawing was kept if hardly a group lacked a side.
In three of five real runs the sites were mingled, and once the sides had 120 and 128 builders. A group's only custodian on its side can pass nothing on, however slow it is, and its loss leaves the side without that group.

So four groups of three and one now count as one that lacks a side, and a witness goes to the side that its groups need. In `TestSides_endEvenInEveryGroupAsStationsBecomeReady`, 0 to 8 of 120 groups end uneven, in place of 21 to 34.

## The result
One run each on real machines, with that day's other changes in it. No single change's gain was measured there.

| | 100 stations, before | After | 250, before | After |
|---|---|---|---|---|
| Rows pulled for the documents, millions | 15.9 | 9.4 | 39.9 | 23.4 |
| The last job of documents ended at, s | 29.6 | 25.7 | 39.9 | 33.3 |
| The slowest call, s | 56.0 | 51.3 | 72.7 | 65.5 |
| The slowest small call, s | 6.2 | 5.5 | 5.9 | 6.8 |

The targets were 40 and 55 s for the slowest call, and 3.5 s for a small one. All were missed.

## What lost
- **Keeping up to a mean share, whatever else a holder must build.** Among 250, a group's only custodian on its side then derived twice the mean rows, on a slow machine. Its side's indexes ended at 57 s, where nine in ten jobs had by 49.
- **Half the weight for the leaves of the indexes,** as the real jobs' times suggest. The model's slowest call gains 0.1 s.
- **Counting all of a holder's sending.** In a load, stations that held nothing then had 1.6 times the mean rows, and the indexes waited for those. [That was known,](even-sources.md) and we had expected the kept rows to even it out.
- **Counting what is beyond the mean station's.** In `TestSlowStation_costs`, a thin link at one owner of 250 then cost 5.7 s, where 5 are allowed.
- **Drawing the sides with the witnesses as workers.** A new sequencer then moved 19 of 120 stations, and loans outlasted a fault. They build, but the drawing does without them, as before.
- **Keeping rows of the indexes at their sources.** The largest source has a quarter to two thirds of a new segment's rows. On 26 stations of one machine, 7% fewer rows were pulled, and the copies took about 100 MB more than the 500 before. It was not run on real machines.

The test of which stations are spared now expects only the sequencer, and that of sorters no longer expects witnesses to be left out.
