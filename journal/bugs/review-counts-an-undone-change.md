# `review` counted an undone change, and blamed every editor of a record

**Found by** the tests of the manual's work, and of the page.

**How it showed.** After one boat's hand-in was undone, it still had "1 changed", as did the manager, since another boat had changed another
field. Each editor of a record had its breaches, and a boat that corrected a new record had "added" it.

**Cause.** A record that differed counted for all who had edited it.

**Fix.** Its edits are gone through in order, and each differing value counts for the commit that last changed the field to it. A revert gives
a value back to its author. A breach that the earlier root had already counts for nobody. The scratch file takes 16 bytes for each written field.

**Test.** `TestReviewGoesByWhoWroteEachValue`.
