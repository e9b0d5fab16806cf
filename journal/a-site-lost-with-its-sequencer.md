# A site that is lost with its sequencer, among 250 stations

**Problem.** `TestSlowStation_costs/250/site/sequencer` allows ten seconds. It had [passed at 9.8](faults-on-real-machines.md), and then failed with 12.4 for a small call and 10.8 for a large one.
The first guess was the shorter wait for a burst. But that test announces no upload, so no epoch waits in it. Which change tipped it was not looked for: traces showed three waits that were needless anyway.

| The wait | Change |
|---|---|
| The new sequencer had every hello after 0.35 s, and waited a whole second for the lost site | Among hundreds, stations call before they say hello. A site from which there is not even a stream gets half a second |
| The cut came during a vote, so the tip had segments that no epoch remembered. A small epoch waited for their replay, and failed. The rebase behind it had been done for a second, with all its edits, and was thrown away | A rebase that is done overtakes small epochs that lack segments. Their boats count their own conflicts |
| A job looked among other stations for a segment that its own was making. That takes a second to fail, and the segment was there after a tenth | It pauses for up to a second more, and looks as soon as its station has built something |

This is how much longer the slowest small and large calls took, in simulated seconds. Each row adds one change.

| The cut comes at this part of the burst | 0.25 | 0.65 | 0.75 | 0.85 | 0.9 |
|---|---|---|---|---|---|
| Before | 5.0; 7.0 | 12.4; 9.9 | 7.7; 10.2 | 8.5; 10.8 | 7.7; 11.2 |
| The shorter wait for a site | 4.3; 6.5 | 11.9; 9.4 | 7.2; 9.6 | 8.1; 10.4 | 7.2; 10.7 |
| Overtaking | 4.3; 6.5 | 10.0; 9.4 | 7.2; 9.6 | 8.1; 10.4 | 7.2; 10.7 |
| The pause | 4.3; 6.5 | 10.0; 9.4 | 7.2; 9.0 | 8.1; 9.7 | 7.2; 9.9 |

So the test passes with no margin. Four other seeds, which were not looked at before the changes, took at most 8.4 and 9.7 s longer at three moments each.
After a cut during a vote, the replay still repeats the work of the inherited epoch beside it.

Four of those seconds are the followers' wait before they doubt. Calling the next in line sooner would save most of one more. It was not built, as a sequencer that is only busy would be replaced sooner too.
