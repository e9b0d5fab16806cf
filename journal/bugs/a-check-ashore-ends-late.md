# `verify --ashore` and `--all-copies` ended late

**How it showed.** In [the check of the promises](../promise-checker.md) (find V), these exited 3 up to 8.8 s after their `--timeout`. Seeds 812 and 814 were run again, with each notice and each step of the leading station logged.

**Causes.** The worst cases had the first. The others were found in the code.
1. After the check ashore had spent the timeout, `verify` went on to its next check, of where the root came from, with a whole one: 9.8 s for `5s`.
2. A check that lost its station started again, at most twice. Each try had the whole timeout, and the segments that it read again made that whole once more.
3. After a gap of 2 s between notices, a silence of 5 s was put up with, however long ago the timeout had ended.
4. The last step asks every station what else it holds. Answers that came at once counted as progress only when the wait for a silent station had ended.

**Fix.**
1. `DB.Verify` makes no more checks once one has run out of time, as there can then be no verdict.
2. The tries share the timeout: each gets what the others have left, and at least 0.75 s. Only a count that no try has reached makes it whole again. But the time for which a try is moving isn't lost, so a long check can start again and finish.
3. From 1.25 s after the timeout, a second's silence ends the check. A station that leads its own check keeps the old rule, as its notices are late only on a busy machine.
   The leader now reports all that renews its own timeout, also its fetch of the top tree and that last step, so the caller doesn't take those for a standstill.
4. Each answer counts as it comes.

**Tests.** In that order, and each fails without its fix: `TestAVerifyMakesNoMoreChecksOnceOneHasRunOutOfTime` in `atlas`; `TestACheckThatStartsAgainDoesNotCountTheSameWorkAsProgress` and `TestACheckOnABadLinkEndsByItsTimeout` in `exchange`;
`TestAStationsAnswerToACheckCountsWhileAnotherIsSilent`. For the other side, `TestACheckThatStartsAgainGoesOnWhileItMoves` and `TestACheckThatMovesOnABadLinkIsNotCutOff`.

The second and third were known bugs' tests. A notice now earns a time, and not a yes or no, so the second checks that, and the timeout that each try is given.
`TestASilenceIsJudgedByTheGapsBeforeIt` has the same numbers, but now covers only a station's own check. `TestVerifyAshoreNamesTheWrongSegment` looks at the last notice that counts segments, as another stage now follows.

**Cost.** On a link that is silent for over a second just then, a boat exits 3 and misses the station's verdict, even one of damage. A try that follows a long vain wait has a short timeout for each of its segments. No message changes.

## Late ends that are no bug
Most of find V ended 1.6 to 3 s after the timeout, with the station's word of what was missing. In the logs, such checks had read new segments until one timeout before their end.
A root that has just been settled is still being copied, so the leader asks again, after pauses that grow to a second, and finds more each time. One check with `3s` read 702 copies over 5.8 s, and exited 3 at 8.8 s for a silent station.
That is progress. The recorder's trace didn't show it, as it is made on the station.

Seeds 741, 811, 812 and 814 were run with the fixes. The recorder still flags 11 checks in them. The four of 812 ran without that log. Each of the other seven ended within its timeout of a new segment.

## Still open
**A late word, and then a question.** Found by a tester of the timeouts, in [a traced run](late-exits-that-are-left.md#a-traced-hunt). On a link that kept breaking, the station's word that it had run out of time came 0.74 s after the timeout.
The boat then asked for 0.8 s whether the root was collected, and so exited 1.55 s late, where the contract allows 1.5. A caller puts up with silence for 1.25 s after its timeout, so it can be about 2 s.
To leave that question out would turn "collected" into exit 3 whenever a station is slow, so it stays. `TestKnownBugAVerifyWhoseStationIsLateStillAsksWhyItFailed` shows it.

**Work that is repeated.** Found by a second reader of the tests, and not seen in a run. A try that reads the same segments again no longer makes the timeout whole, but each of them renews what that try was given.
The contract counts none of that as progress. But without it, a check that takes longer than its timeout could never finish once it had lost its station (`TestACheckThatStartsAgainGoesOnWhileItMoves`).
`TestKnownBugWorkThatACheckRepeatsRenewsWhatIsLeftOfItsTimeout` in `exchange` shows it.

## Afterwards
A check runs the command's clock, which repeated work only stops, and the question after it has what is left. [One clock](../one-clock.md) has the fix, and the new names of the tests.
