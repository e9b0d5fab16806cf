# A check of all copies took twice its timeout

**Found by** recorded check.

**How it showed.** With one station paused, `verify --all-copies --timeout 5s` exited 3 after 10 s.

**Cause.** The first pass waited for that station, and then had others read its segments. That was progress, so the pass
over the other copies waited for it anew.

**Fix.** Its silence counts from the first pass, unless that was over two timeouts ago. Other commands' late exits are
as they were.

**Test.** `TestVerifier_GivesASilentStationOneTimeoutInAll`, in simulated time.
