# A station that says nothing held a call for its whole timeout

**How it showed.** Seed 70301 of the campaign, at `3d70ca8`. With one station hostile, a `sync` got a garbled answer from it, tried again, and then heard nothing for 90 s, while other boats' calls settled.

**Cause.** The logs don't show at which station the second attempt was. Two waits fit, and neither had a limit. Both were then reproduced. A station whose disk hangs can bring about either.
- A boat left a station only if it failed, said that it was stuck, or stopped answering pings. One that took the call and said nothing kept it.
- A station waited for its custodians' receipts until one came or all had failed. The timeout that it set was of the kind that only fetches obey. If the only custodians left were silent, the commits were never handed over.

**Fix.** A boat goes to another station if a live one has not begun the call after 5 s, and doubles that each time. A station also gives the runs to stand-ins once nothing has arrived at any custodian for 5 s,
and takes the first receipt from either.

**Test.** `TestACallGoesOnElsewhereIfAStationTakesItAndSaysNothing` and `TestAHandOverGoesToAStandInIfTheCustodiansTakeItAndSayNothing`, in `internal/attack`. Without the fix they wait 45 and 60 s, and fail.

**Cost.** A call to a station that is that slow is made twice. If all custodians are that slow to sync, two more stations get the runs every 5 s, up to eight.

## Attempts to break it
**A slow link was taken for silence.** A station says nothing until it has the whole list of runs. At 9.6 kbit/s that of 200 runs takes 14 s, so the boat gave up again and again, and exited 3 where `3d70ca8` had synced.
The boat now allows half a second more for each run, and doesn't count time in which more than pings arrives, as the answer may be in that or behind it.
Tests: `TestAStationIsGivenTimeToHearALongListOfRuns` and `TestAStationIsNotLeftWhileItsFirstNoticeArrives`. A boat with many runs so stays longer with a station that is silent, and one that is busy downloading stays until that ends.

The hand-over held, with real processes in fleets of one, two and six. In the latter two, with all other stations paused, `sync --no-wait` exited 3. Over links of 60 kB/s that stalled now and then, 1.6 MB were handed over within a timeout of 10 s
without progress, and settled after the station had been killed at that moment. Where the only other station took the runs and said nothing, they were never said to be handed over.
