# A short outage let a search by taxon give a part

**Found by** clients.

**How it showed.** With no station for its first seconds, a search that is otherwise refused printed 2 of 3 records, and
exited 0. An `update` committed that part.

**Cause.** The check took the boat for at sea, and passed. The search did not, and was answered once the link was back.

**Fix.** A command that has found itself at sea stays offline. If its answer is not aboard it starts again, and does
without no check: see [one decision on the link](../one-decision-on-the-link.md).

**Test.** `TestChecks_outlastAnOutage`.
