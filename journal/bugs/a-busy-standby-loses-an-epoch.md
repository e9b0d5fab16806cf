# A large epoch was built again if the standby was busy

**Found by** `TestANewSequencerFinishesALargeEpochAndKeepsTheSmallCallsOfTheMeantime`, on a busy machine (K119).

**Cause.** Only the standby had the backup, and a new sequencer waits 1.5 s for it.

**Fix.** The next in line after it has one too. [That was tried before](../replacing-the-sequencer.md#a-second-backup-which-is-not-in-the-product), and left out, as its messages moved the simulator's chances and two tests failed.
Two failed this time too, and both were mended in the product:

| Test | Cause | Change |
|---|---|---|
| `TestLostBuilder_failsNoEpoch` | A small epoch didn't wait for the segments that the one before it was making again | It does |
| `TestSlowStation_costs/250/site/sequencer`, with 10.1 s for 10 (K134) | The rebase of an inherited epoch had the small commits of the meantime sorted again, while all its calls waited | The standby keeps the last 4 MiB of those rows, which it is sent anyway: 9.7 s, and 9.5 in place of 10.0 among six |

Giving that sorting to the nearest custodian gained nothing, and was taken out. The margin is still thin, so a change of the machines can tip that test. It can't fail by chance: the simulator is deterministic.

**Cost.** One more copy of each backup is sent. If both stations are starved, the epoch is still built again.

**Tests.** The sequencer's scenario `starved-standby`, and `TestRebase_ofAnInheritedEpochSortsNothingAgain`.
