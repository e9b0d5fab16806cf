# A slow link skipped the check of a taxon

**Found by** limits.

**How it showed.** At 9.6 kbit/s, a count that a fast link refuses gave 6 of 55, and exited 0.

**Cause.** The check had two seconds whatever the timeout, and took running out of them for a pass.

**Fix.** It waits as its command does, and then fails it. So a search by a higher taxon costs a slow link the check's
round trips too. See [one decision on the link](../one-decision-on-the-link.md).

**Test.** `TestChecks_outlastAnOutage`. It replaces a unit test which demanded that a check pass when its custodians are
down.
