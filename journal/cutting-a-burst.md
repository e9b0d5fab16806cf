# When to cut a large epoch

## The problem
On 100 one-core stations, a burst's 40 uploads end between 8 and 20 s. Its epoch was cut at 20 s and had its root at 45 to 47, and the slowest call took 54 to 56.
The stations idled for half of that. Under a steady overload they settled 32 calls a minute. We set out to begin on what had arrived, and to overlap more.

**The outcome is the opposite.** A burst is still one epoch, and under load epochs overlap less than before. Each figure below is one run on real machines, of which two alike differ by 3 s or so.

## A burst
[A throwaway build](trials/cut-knobs.patch) logged each step, with the machine's idle time, and took the rule from a file.

| First cut | Calls in each epoch | Their roots, s | Slowest call | Stations' CPU, s |
|---|---|---|---|---|
| When the last upload has ended | 40 | 45 | 54 | 11.3 |
| After 3 s, and the next as soon as the last has its documents | 11, 25, 4 | 33, 48, 56 | 57 | 17.6 |
| *On another atlas:* when the last has ended | 40 | 47 | 56 | 10.4 |
| After 5 s, and the next once no upload is due. Copies and queries were cheaper too | 17, 23 | 36, 51 | 54 | 13.6 |
| That build, cut when all but two stragglers had come | 38, 2 | 48, 55 | 55 | 12.4 |

The last two rows have 2 to 3 s of their gain from quicker queries. Why more cuts don't pay:

- **Half the calls are two thirds of the work.** Every survey adds to most species, so each epoch rewrites leaves in nearly every segment of that index. The median station was busy for 10 s with the indexes of 40 calls, 7 to 10 with those of 23, and 4 with those of 4.
- **A stage of documents takes 3.5 to 6.5 s for any number of calls.** It waits for [the busiest holder](sources-of-documents.md), which during a burst may be taking another upload too.
- **The first root brings its rebase, its queries and its copies** into the second epoch's indexes. That rebase took 4 s in place of 2, and small calls waited behind it.

`make capacity`, with the oldest epoch served first, gave 47 to 49 s for every rule that cuts early and 51.5 for one epoch. It was too hopeful a fifth time.

**What changed is the wait.** It had two parts, and a rule of its own from 100 stations on, by which a burst waited up to 20 s. One upload of 15 s once held 39 calls for 5 s. Now a cut waits while the next upload is due within 3 s,
for at most 1 s and 0.13 s a station, up to 14 s. A straggler gets an epoch of its own, which ended 7 s after the main one. It began later than the first caller, so it is seldom the slowest by much.

## Under load
At 64 calls a minute, with copies that give way to everything and a valve at a minute's lag, the fleet settled 42 a minute. Roots came 27 s apart in the median, and once 84.

| Epoch | Calls | From the cut to the seal, s | The median station's time for the indexes, s |
|---|---|---|---|
| Five that overlapped, on segments that were not yet copied | 19 to 34 | 39 to 91 | 8 to 16 |
| One that ran alone, after the valve had let the copies catch up | 64 | 29 | 13 |

A segment that is not copied is on one station of each side, so shares are uneven or must be fetched. One side ran up to three epochs ahead, so the other's were small and all waited for each other.

**So from 100 stations on, the valve counts edits.** No large epoch is cut while it would leave over a full one and a quarter uncopied, or be the third without a seal. Under overload, full epochs and their copies then take turns,
and queries run beside the copies. A burst with its stragglers is never held, nor is a light load. The lag of a minute stays, for small epochs and smaller fleets.

| Option | Verdict |
|---|---|
| At most two epochs uncopied | Reasoned. Each would still start from uncopied segments, and two stragglers' would hold a third call |
| The same rule in smaller fleets | Not measured on real machines. Stations with spare cores copy beside their jobs |
| Cutting a full epoch as soon as the last has its documents | Its documents ended no sooner, as the older epoch goes first. In a load, the like for two calls took a whole turn, of 17 s |

**Its first run was worse: 35 calls a minute, offered 96.** [A held lane seemed stuck,](bugs/a-held-cut-seems-stuck.md) so boats called again, and their repeats filled the later epochs. The cycles that were spared that
took 74 to 78 s for 61 to 65 offers. Over half of each went in the copies, which then still crawled beside the queries.

**It has a cost in the simulator,** whose cores are the only bound. In `TestOverload_rootsKeepComing`, full epochs come 120 s apart, in place of 74 to 100.

## The tail of a stage
With equal shares, stations were busy with the indexes for 6.7 to 14 s. The process's own CPU time varied as much, so it is the host. **It is mostly other machines each time:** a station's excess correlates by 0.4 with its mean in other runs,
and by 0.4 to 0.65 with the same epoch's documents. The best weights from both would take about a fifth off the spread, so they were left as they are.

[A reserve](trials/reserve.patch) holds back a part of each share, and gives it to whoever ends first. In the model, with speeds that spread by 20% and are not known:

| The later side's indexes, mean of six seeds | s |
|---|---|
| As it is | 14.8 |
| A third is held back, and the first custodian to end takes all that it can | No gain in the slowest call |
| It takes less the later it ends, and may come again | 13.8 |
| And any station may take new segments | 13.6 |
| For comparison: all machines are equally fast | 11.9 |

A second job pulls from the whole side again, and a slow station must still send its rows. The model has no slow start of TCP, which would take about half of that gain. So it was not run on real machines.

## Not built
- **Documents in waves, under one stage of indexes.** That would rewrite no leaf of the indexes twice, and gain about 2 s. Two waves' rows for one key need an order.
- **An early rebase.** The rebase takes 2.0 to 2.5 s. Half of it is the documents' reports, whose 40 KB meet cold connections and lost packets. [It gains](the-pipeline.md#what-lost) only while no small call comes.
- **Leaving out the round of sorting,** which is 0.3 to 0.6 s. The last call's sorter is on the other side, and only its own lead may ask it.

## Tests that changed
| Test | Change |
|---|---|
| The scenario `arrivals`, and `TestArrivals_amongHundreds` | They follow the new wait. A burst no longer waits 7 s for one upload |
| `TestSeededBugsAreCaught` | The second wait is gone, and so is the bug that renewed it. In its place, one removes the only wait's end |
