# The second try of an epoch renewed a timeout, or was not waited for

**Found by** the recorder and the promise checker.

**How it showed.** A `sync` that never settled took 16.5 s for `8s`. Another exited 3 just before its commits settled.

**Cause.** A call heard either `Working`, which gave it a whole timeout, or nothing. A second try was nothing for a
second, and then `Working`.

**Fix.** There is a third answer: stay while this moves, and let the clock run. The sequencer says `Again` until the
second try has passed the first. The call then waits a second for the next notice, or twice the longest gap so far. A
station that hears from no majority calls its `Working` doubtful, and five of those count as one.

**Cost.** A call can still end late by the time that a second try works: a sound one looks the same until it fails. A
sound one that pauses, after the timeout is spent, ends its calls with exit 3, and their commits settle later.

**Not changed.** A `repair` with a short timeout can still spend it on silent stations, and exit 3 where it could have
rebuilt. That is within its promise.

**Test.** `TestALongSecondTryRenewsNoTimeout`, `TestTheCallersOfASecondTryHearAtOnceThatItMoves`, `TestDoubt`.
