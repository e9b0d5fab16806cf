# A wrong base had every sequencer outvoted, and a recomputation never ended

**How it showed.** Under the race detector, `TestRecomputingMovesTheFleetOffAWrongRoot` once ran for 14 minutes and 35,000 flights.
Of 24 runs side by side, 18 had not recomputed after 75 s. No root was wrong.

**Cause.** An edit of a record that a wrong root has lost spoils the sums on any station. The sequencer took each failure of its own side's
sums for a station's fault, without asking how the other side had fared.

- Each such failure drew new sides, which began the large lane's epoch again. That was the recomputation.
- After three, the sequencer had nobody left to suspect but itself, and gave up the lead. The next did the same, several times a second.
- A new term counts disputes from zero, so the limit of eight was seldom reached. The call was not returned, and so never paused.

The recomputation ended only if it fitted between two failures. Shorter rests on the bench and the choice of partner were suspected, but have no part in this loop.

**Fix.** Failed sums wait for the other side's word, as a root does. If that has built the same segments from the same rows, and has failed too,
no station is in doubt. The epoch fails like any other: its calls are halved, and the one at fault goes back with the reason. The sides stay.
A sequencer gives up the lead only if the other side has made a root.

**Cost.** A real fault is looked into once the other side has finished, which it does at about the same time, or has stood still for 12 s.
If two stations, one on each side, spoil an epoch in just the same way, they pass for a wrong base. No root is made, and the call is told why it waits.

**Tests.** The sequencer's scenario `wrong-base`. The test above now also checks that no station is blamed.
