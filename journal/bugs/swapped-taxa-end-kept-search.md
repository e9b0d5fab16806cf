# Another boat's classification ended a kept search

**Found by** the tester of the clients.

**How it showed.** A boat kept `--taxon Gadidae`, and took in a pending `taxa import` at sea. The kept search exited 3
from then on.

**Cause.** The matches of a taxon are kept as the settled classification has them. Under a pending one, any record
ashore may match.

**Fix.** Such a commit is carried and doesn't join the head, like a patch of a record that is not aboard. So is one
under which the held names could not be placed. Commits that build on it are carried with it. Comparing the two
classifications would let the harmless ones in, but costs a pass over up to 2.5 million names for each search. A boat's
own import at sea still needs all the records.

## The boat's own import
If the new classification puts one more name under the taxon, no rule can answer: a record ashore may have that name. We began
a comparison that would pass the other imports, by finding no changed entry under the taxon. That is not enough. A homonym is
placed by its record's other names, so a change outside the taxon can move a record into it. To allow for that refuses every
import once the taxon has a homonym, as large ones do, so it was dropped.

**Test.** `TestAnothersPendingTaxaLeaveAKeptSearchWorking`.
