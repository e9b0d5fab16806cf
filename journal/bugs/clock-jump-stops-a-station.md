# A jump of the clock stopped a station while another was down

**Found by** the attempts to break [the check for snapshots](witness-from-a-snapshot-says-fresh.md#what-the-check-of-the-clock-costs).

**How it showed.** With one of three stations down, another's clock was put forward by over 30 s. Its calls and reads exited 3 until the first was back.

**Cause.** The jump is the only sign of a machine that was resumed from a snapshot, so the station had to catch up, and too few were there for that. The proof that the two can't be told apart
let the other station's clock do anything. But it mostly runs on, and a snapshot loses time by every clock, where a clock that is set gains only on itself.

**Fix.** The restart marker notes how each witness's wall clock and time since boot stand to this machine's time since boot, which includes its sleep. After a jump the station still gives up its vote.
If it can't catch up, it goes on answering, provided that some witness in reach has a clock that has kept step, and none has both out of step. Its ballots then say at once that they won't count.

| Option | Why not |
|---|---|
| Answer after any jump | A resumed station would answer from its old head, against promise 19 |
| Let the others' clocks give it back its vote too | `fresh` would rest on clocks. Two machines that are resumed together bear each other out |

**Cost.** While the other station is down, `sync` is not `fresh`. Stations that are resumed together, or whose hypervisor passes a snapshot off as sleep, answer from their old head while the rest are down, and don't call it fresh.
A station that reaches no other witness still waits. Each station asks the witnesses for their clocks every ten minutes.

**Tests.** `TestAJumpOfTheClockWhileAnotherStationIsDown`, and `TestAStationThatHasStoodStillByOthersClocksAnswersNothing`. With real processes, a station that had been upgraded and started first
still stopped, as no hearing had read a clock. It now reads each as soon as that witness is up. No real machine was put to sleep or resumed.
