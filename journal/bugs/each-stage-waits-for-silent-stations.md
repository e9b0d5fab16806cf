# Each stage of a read waited for the same silent stations

**Found by** the recorder.

**How it showed.** In a split, a count with `--timeout 3s` exited 3 after 6 to 9 s. A hostile relay could draw it out
further.

**Cause.** Each stage got something new before it waited, and a relay's own count of its steps was believed.

**Fix.** [One timeout for a silent station](../one-timeout-for-a-silent-station.md), which also says what is still open.

**Test.** `TestSilentCustodiansHaveOneTimeoutForAllStages`,
`TestABoatThatReachesTheCustodiansOutlastsAStationThatDoesNot`, `TestARelaysMadeUpStepsRenewNoTimeout`,
`TestARelaysRepeatedStepsRenewNoTimeout`.
