# A wait for a core made a station seem far away

**Found by** the tests under load: a station that restarted received 1.3 MB in `TestCrowd_aRestartDoesNotFetchTheClaimsAndTokensAgain`, where 68 kB are allowed.

**Cause.** That is the padding with which stations over 3 ms apart open their windows, which was read from its size. A round trip under 0.5 s was timed by the process that dialled, so it included
any wait for a core. Small epochs' builders are chosen by the same measure.

**Fix.** The dialler always takes the kernel's measure, where the system gives one.

**Test.** `TestFirstRTT_leavesOutAWaitForACore`.
