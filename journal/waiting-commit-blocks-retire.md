# A commit that can't settle kept a station from retiring

Covers `waiting-commit-blocks-retire`.

**How it showed.** A boat handed over a commit whose ancestor nobody has. `retire` on that station then always exited 3.

**Cause.** It waited for an empty inbox.

**Fix.** `retire` relays its unsettled runs. One counts as handed on once all its custodians hold it, and two of them have it in their inboxes, so that it still settles if its ancestor comes.
A revoked member's runs are treated alike, and none is dropped.

**Test.** `TestACommitThatCannotSettleIsHandedOn`.

**Cost.** A new field in `holds`.
