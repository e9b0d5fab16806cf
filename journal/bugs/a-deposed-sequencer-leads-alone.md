# A deposed sequencer led alone

**Found by** `TestCrossedDeposals_endInOneSequencer`, on new seeds: 2 of 1,200.

**How it showed.** A station that had been cut off took the lead back, and heard only then that its stand-in was deposed. Eight seconds
later the others deposed it too. It went on leading, and a call that was made there waited for over 8 minutes. Calls elsewhere settled.

**Cause.** It found its own deposal too soon after the last, and did not heed it when its successor told it again, as it held that one for
deposed. It should have caught up from the others' heartbeats. But they had kept their streams to it, so it counted them as followers,
was firm, and asked none of them.

**Fix.** A station hangs up on a deposed leader as it leaves it, and dials again. That one is then no longer firm, and asks.

| Tried | Seeds of 3,000 that fail |
|---|---|
| The leader asks the deposed station, and all if that knows of a later deposal. It misses two deposals of the same number | 4 |
| Hang up as the deposal is taken. That delays telling the deposed one | 1 |
| Hang up on leaving it (chosen) | 1 |

**Test.** `TestDeposal_reachesASequencerThatTheOthersHaveLeft` failed before. The scenario `stalling` expects one more dial.

**Another way.** Three seeds of 4,000 still failed: 377, 1265 and 3792. In the first two, the others had left a sequencer by a deposal of another station, so they kept their streams to it.
A station now hangs up on any leader that it leaves while that still says that it leads. All 4,000 then pass, and the test has those three. The third may pass only by its changed draws.
