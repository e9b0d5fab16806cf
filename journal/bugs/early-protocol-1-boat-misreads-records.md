# An early boat of protocol 1 was let in, and misread records

Covers `early-protocol-1-boat-misreads-records`.

**How it showed.** A boat of `cde77bd` synced, and then hid the conflicts that an import had made. After a patch of such a record it could neither query nor sync.

**Cause.** Imports changed the stored records while the protocol's number stayed 1, so that number covers builds that can read them and builds that can't.

**Fix.** `OldestProtocol` is 2. Both ends refuse before anything is sent, and the boat is told to upgrade.

**Tests.** `TestABoatOfProtocol1IsToldToUpgrade` in `internal/version`. The checker's upgrade now wants such a boat refused.

**Cost.** The later builds of protocol 1, which were right, must upgrade too. Their folders open, with their pending commits.
