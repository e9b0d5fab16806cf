# A check that was late still asked why it had failed

**How it showed.** On a busy machine, `TestAVerifyWhoseStationIsLateEndsInTime` twice took 2.56 s, with a timeout of 1 s and a limit of 2.5 s.

**Cause.** In some 500 traced runs, the station's word came after 2.01 s. The command then asked whether the root was collected, and waited
for that until its clock showed 2.25 s. That left a quarter of a second for all that the clock doesn't count, such as local work before the check.
The two late runs were not traced, and none of those 500 took over 2.29 s.

**Fix.** That question may add `MaxAside` to a timeout. A check that is already later than that doesn't ask it. The test is unchanged.
