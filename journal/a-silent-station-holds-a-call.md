# A station that says nothing held a call for its whole timeout

**How it showed.** Seed 70301 of the campaign, at `3d70ca8`. With one station hostile, a `sync` got a garbled answer from it, tried again, and then heard nothing for 90 s, while other boats' calls settled.

**Cause.** The logs don't show at which station the second attempt was. Two waits fit, and neither had a limit. Both were then reproduced. A station whose disk hangs can bring about either.
- A boat left a station only if it failed, said that it was stuck, or stopped answering pings. One that took the call and said nothing kept it.
- A station waited for its custodians' receipts until one came or all had failed. The timeout that it set was of the kind that only fetches obey. If the only custodians left were silent, the commits were never handed over.

**Fix.** A boat goes to another station if a live one has not begun the call after 5 s, and doubles that each time. A station also gives the runs to stand-ins once nothing has arrived at any custodian for 5 s,
and takes the first receipt from either.

**Test.** `TestACallGoesOnElsewhereIfAStationTakesItAndSaysNothing` and `TestAHandOverGoesToAStandInIfTheCustodiansTakeItAndSayNothing`, in `internal/attack`. Without the fix they wait 45 and 60 s, and fail.

**Cost.** A call to a station that is that slow is made twice. If all custodians are that slow to sync, two more stations get the runs every 5 s, up to eight.
