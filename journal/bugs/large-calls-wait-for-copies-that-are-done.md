# Large calls waited for copies that were done

**How it showed.** Found by the last long run of the simulator, as the one violation in 10,000 new seeds. `make sim SEED=7009874` ended in "stuck call".
Three stations were left, and two of them had lost their disks. After calm all had their shares of the head, yet no large epoch was cut again.
The calls were told that "most stations have not copied their shares of the last roots". Nothing was lost.

**Cause.** It is the product's, in the sequencer's `moveCheckpoint`. Large calls wait while `behind` is set, which says that most of the *ready* stations lag by over a minute.
The published roots are forgotten once all stations but one have their shares, ready or not. Here the only ready station was the last to copy.
So one tick set `behind` and forgot the last root. With no root listed, each later tick returned early, and `behind` stayed set.
Only another published root, as from a small call, or another sequencer would have cleared it.

**Fix.** A tick doesn't return early while `behind` is set. With no root listed there is no lag, so the next tick clears it.

**Tests.** The sequencer's scenario `lag-of-the-last` sets that up directly, as a seed does something else after any change to the machines.
`TestLargeCallsDoNotWaitForCopiesThatAreDone` in `test/sim` runs the seed. It has not been seen with real processes.

**Cost.** None.
