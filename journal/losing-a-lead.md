# What the loss of a lead costs

**The problem.** With [two sides](two-sides.md#cost), a burst on six stations ended 4 s sooner than with second opinions. But if a lead
was killed or paused it ended 3 to 5 s later, and small calls up to 3 s later.

**How it was traced.** A scratch build logged each plan, order, result and signature during `bench portcall --case faults-6`, with `pause`,
`pause:sequencer` and `kill:sequencer`. The machine was crowded, so the figures below are single gaps between events, and no totals.
The simulator ran the same burst: six calls of 160,000 edits and eight small ones on six stations, with a loss at 15 moments.

## Most of it is the short side
Each side does all the work. A side of three that loses a station has two, so the rest of the burst takes half as long again, while the
other side finishes early and idles. With second opinions the five shared both builds, which took a fifth longer. Five stations can't be drawn
more evenly, and one that helped both sides could spoil both. Among sixteen stations, the same loss costs a seventh.

| Simulator, mean of the slowest large call, s | No fault | Sequencer killed | Sequencer paused | Another killed |
|---|---|---|---|---|
| One side (`d3ab02e9`, at twice the prices) | 12.4 | 14.5 | 19.3 | 16.0 |
| Two sides | 15.1 | 21.8 | 25.7 | 21.3 |
| With the changes below | 15.1 | 20.9 | 25.5 | 21.3 |

The first row has no second opinions, so only its growth compares. So all that could be won is the time in which the short side was idle, or did needless work.

## The changes
| Cause | Change | Gain alone |
|---|---|---|
| An epoch on an inherited one must hold the tip. Each lead fetched and checked every run that the tip had beyond the base, although the same runs came with the plan's offers. The partner began only when the sequencer had ended | Only what the offers can't give is fetched | Such plans took 0.8 to 1.3 s at each lead, and now under 0.1. That is 1 s if the sequencer's side is the short one, and 2 s otherwise. The simulator has no price for it |
| A new sequencer judged the sides at once, where its predecessor would have waited 20 s. The calls in the queue then waited for the inherited epoch's seal, and their runs had been sorted for the old sides | It judges them as after any other loss | 1.1 s killed and 0.5 s paused, in the simulator. In one real run the short side had been idle for 4 s, the slow plans included |
| A new sequencer revived every uncopied epoch in which the old one had built, although the other side had the segments. That work is urgent, and fell on the short side | The standby is told that an epoch has its twin | One or two small epochs fewer in the first second of a term. No time was measured, and the simulator shows none |

## Wrong guesses
- **That finished work is thrown away.** It is not. The next lead of a side found every finished job by name, within a round trip for each stage.
- **That the next partner is slow to come.** A paused one was benched and replaced after 2 s. A paused sequencer takes 4.5 s, as before.
- **That the inherited epoch should be merged with the queue.** An epoch's time went nearly with its edits, so one would save little.

## Tried, and taken back: sharing out the lost sorts
The runs that the lost station had sorted all go to the side's one custodian, while its neighbour waits. Two sorts took 1.9 and 2.9 s in a row, in
two real runs of three. With a rule that a station with no such sort fetches the runs, two took 1.7 and 1.9 s. But in the simulator the worst
case grew by 2 s, and a slow processor among six cost 5.4 s where it had cost 4.6, and may cost 5. Runs have 100 bytes an edit there, so a
fetch is dearer than a sort. The rule should go by the runs' bytes, and that price needs checking first.

## Tried, and not taken: new sides at once
After most losses, the short side has no custodian in a quarter of the groups. Small epochs then took 1.2 to 4.2 s for one stand-in's job, where
a custodian's took 0.1. Each waits for the one before, so this is what delays small calls. With three sites there are always sides
with no stand-in: the two stations of a whole site, against the other three.

Branch `faults-redraw` takes those at once, and begins the unsealed epochs again. In the simulator, with the sorts shared out in both, large calls end 0.3 to 1.1 s later, and small ones no
sooner. But a stand-in's fetch is one round trip there. It also throws away work whenever a station is benched for a moment. It needs timing on a quiet machine.

## What to try
- Find why a stand-in's small job is so slow. It fetches level by level, asks the custodians in turn for a version that only one has yet, and
  shares its link and core with a large job that fetches too. The other side's builders could go with the assignment.
- Sort the queued runs of a lost sorter while their calls wait, and not only once their epoch is cut. That took 1.9 s, though the cores were not idle before.
- Fetch a large stand-in's old segments before its stage begins, and build its own segments first.
