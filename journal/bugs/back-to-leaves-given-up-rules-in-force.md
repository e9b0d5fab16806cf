# After `repair --back-to`, a station goes on by rules that are in no root, and publishes by them

**Found by** the tests of restores and rescues.

**How it showed.** After `repair --back-to`, a station published by rules that were in no root.

**Cause.** It went by the highest that it had ever read.

**Fix.** A station, and any publication, counts only the editions that its versions hold.

**Test.** `TestRulesThatNoRootHoldsDontCount`.
