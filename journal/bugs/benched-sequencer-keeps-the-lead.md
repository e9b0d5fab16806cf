# A sequencer on a thin link benches itself, and still keeps the lead

**Found by** the checker, in `TestShortRun` at `b0e7e5fe`, on an overloaded machine.

**How it showed.** Among five stations, the sequencer's link had 1 Mbit/s for three minutes. Four syncs had not ended 90 s after their
timeouts, which breaks promises 14 and 15. The sequencer benched itself twice, but went on to begin epochs. Those failed, as it took
the others for down. No other station settled a root. Nothing was lost, and the fleet recovered once the link did.

**Likely cause,** from the code: the logs don't show elections. `election.stands` lets a benched station lead if its streams to all
others have failed, as they can on a thin link. `election.choose` follows its claim by rank, even though it says that it is unfit.
What kept renewing the syncs' timeouts was not traced.

**Its age.** The election has not changed since `8c8afbac`, and [an earlier stall](thin-sequencer-blames-another.md) looked alike.

    go run ./tools/checker run --seed=2 --stations=5 --boats=3 --rounds=0 --trials=0 --windows=0 --only=sequencer-hidden,thin-link --large=1500 --pace=200ms

| Build | Seconds for each run | Calls that exited 3 late |
|---|---|---|
| `8c8afbac` | 54, 45, 158, 41 | 1, 0, 2, 2 |
| `b0e7e5fe` | 165, 72, 167 | 9, 6, 9 |

All seven passed, and the long ones were not traced. They are too few to show whether a change between the two has made it likelier.

**Fix.** `choose` puts a fit station's claim before an unfit one's, by the rule that also serves [deposing](../deposing.md).

**Test.** `TestElection_PutsAFitStationBeforeABenchedSequencer` in `intake`, which was `TestKnownBugAFitStationFollowsABenchedSequencer`, shows the rule in `choose`, and not the whole stall.
