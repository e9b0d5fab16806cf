# Commands outlived their timeout

Covers `calls-outlive-their-timeout`, for every command but `sync`.

**How it showed.** With every station paused and `--timeout 2s`, `verify --ashore` exited after 12 s, `tag --share` after 10 s, and `query` and `get` after 4 s.

**Cause.** The first waited for the link to die, up to three times. The second added 9 s to the timeout, as did `members`. A read that had failed then took up to 2 s for each
of its bases to ask whether that was collected. On a terminal, measuring a search came on top of that.

**Fix.** A check ashore, sharing a tag and listing the members are under the operation's timeout, which only a station's progress renews. A question that an operation can do without
gets 0.8 s in all. Time that is lost in measuring comes off the timeout.

**Tests.** `TestARequestThatIsNeverAnsweredEndsByTheTimeout` and `TestAReadThatHasSpentItsTimeoutDoesNotWaitLongToSayWhy`.

**Cost.** With `--timeout`, on a link whose round trip is over 0.8 s, a read at a root that this peer didn't know to be collected exits 3, and doesn't say "collected".

**A bug in the first fix.** The caller of a check gave its station the timeout and 0.4 s. The station's own clock starts later, so on a busy machine the caller gave up first, and
exited 3 where the station was about to report damage. `TestVerifyAshoreFailsOverAndChecksCopies` failed so once. Now a station repeats its progress four times a second, and after the timeout
the caller waits only while those notices come (a second, or three times their longest gap, up to 5 s). So a station whose notices were late, and which then stops, can keep its caller up to 5 s beyond the timeout. The station's waits are under the same timeout. `TestAStationThatChecksARootShowsThatItIsStillThere` shows it.
A station of protocol 2 doesn't repeat itself, so its report of what it couldn't read may come too late.

**And one in the second.** A station that was paused just before the timeout had 1 s for its next notice, and the caller then spent 0.8 s asking whether the root was collected:
`--timeout 2s` took 3.6 s. That question is now left out, and the next check asks another station. It takes 2.8 s. Test: `TestNobodyIsAskedWhyAStationFellSilentInACheck`.

## Attempts to break it
About thirty commands were timed on a station whose four fellows were paused, and on boats, serving and not, with all five paused. All ended within 1.5 s of their timeout but the station's `gc` and `repair`,
which gave each witness 5 s whatever the timeout. They now give no more than the timeout. Test: `TestAStationsUpkeepEndsByTheTimeoutWhileTheWitnessesAreSilent`.
That also covers `station-commands-outlive-their-timeout`. The cost is that with a short `--timeout` they go without a slow station's report, or exit 3.

**A collection's second try at slow witnesses** was attacked by working through its times, and broke in both directions. With `--timeout 9s` it gave up after 5 s, as there was no time for a whole try.
And after a first try that ended early, the second ran up to 2.5 s over. A later try that failed at once also ended it, as the test did once on a busy machine.
Now it tries until the timeout, and the last try has just what is left. Test: `TestSlowWitnessesHaveAllOfTheTimeoutAndNoMore` in `internal/station/custody`.

**The rule of the longest gap.** `TestASilenceIsJudgedByTheGapsBeforeIt` fails without it.

## Since fixed
After one gap of 2 s between a station's notices, a check whose station then stopped ended up to 5 s after its timeout. That rule now holds [only for a station's own check](a-check-ashore-ends-late.md).

## Two late ends that are no bug
The traces of two calls in [the check of the promises](../promise-checker.md) show a wait that succeeded, and then a whole timeout. A `merge` had a lookup answered after 1.5 s, and exited 3 at 5.0 s for `3s`.
A `tag --share` got through its first step ashore after 2.7 s, and exited 3 at 5.7 s. A timeout runs from the last progress, and each ended within 0.6 s of that.
