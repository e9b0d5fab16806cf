# A station that nobody saw join stops the others after a power cut

**[Since fixed](#the-fix).** It came to light in [a check of the changed tests](../changed-tests.md): the attack tests' rogues had been changed so that they never meet it.

**How it shows.** Three stations lose power, come back and catch up. At any time after that, a fourth gets on the roster without a `welcome` that most of them hear, and never answers them.
Every call, and every read at their heads, then exits 3: "this station can't be sure that it knows the newest root until it hears from" the fourth. That breaks promise 15, and 27 if the fourth is hostile.
It may also be honest, if it joined before the power cut or at a station that was cut off, and has a wrong `--advertise`. By the code, stations that joined in quick succession can be in the same state without a power cut.
Nothing is lost, and no answer is wrong. `retire` on any station ends it, which the test checks.

**Cause.** Stations that caught up only from each other can't prove their roster, and so [wait for any witness that is new to them](restored-founder-believes-it-is-alone.md).

**Why it stays.** Suppose instead that the three were restored from backups that are older than the fourth's joining, and that it went down just after its roster had reached them.
Their disks, memos and messages are then the same as above, but the fourth holds roots that were fresh. To answer would break promises 10 and 19, and a right answer comes first.

| Way to tell the two apart | Why not |
|---|---|
| The time at which it joined | The station itself says that, and no clock is trusted |
| Saving each `welcome` on disk | It would mend the honest case of a join before the power cut, but a backup can hold the welcome and lack all that came after |
| Keeping it out of the witnesses until it has answered | Stations with different rosters would count different majorities |

**A trial.** With that wait taken out, the test below passes. But `TestARestoredFounderThatHasTakenInAStationStillDoubtsItself` then gets a fresh root that lacks an earlier one's commit, and in
`TestABoatDoesNotBelieveAFounderThatTakesItselfForAlone` a station answers from its old head. So it was put back.

**Test.** `TestKnownBugAStationThatNobodySawJoinStopsTheOthersAfterAPowerCut` in `internal/attack`.

## The fix
The argument above shows that the three must call no root fresh. It doesn't show that they must stop: a station that is cut off answers too, and says that its root may be stale.
The trial had taken out both at once.

So a station now answers, without a vote, once it has asked the new witnesses in vain. Those that it can account for must be a majority, and must not have been restored as far as they know.
A founder that takes itself for alone is no majority of its true fleet, and still waits.

**Cost.** No `sync` is `fresh`, and whatever needs most witnesses waits, until the stranger answers or is retired. If most of a fleet's whole machines have gone back to before the rest joined, and the rest are down,
they now answer from their old head, as they did before they saw the roster. A station that was already listed at the power cut must still be heard once, like any other.

**Test.** `TestAStationThatNobodySawJoinStopsNobodyAfterAPowerCut`.
