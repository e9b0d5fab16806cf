# A commit that can't settle kept a station from retiring

Covers `waiting-commit-blocks-retire`.

**How it showed.** A boat handed over a commit whose ancestor nobody has. `retire` on that station then always exited 3.

**Cause.** It waited for an empty inbox.

**Fix.** `retire` relays its unsettled runs. One counts as handed on once all its custodians hold it, and two of them have it in their inboxes, so that it still settles if its ancestor comes.
A revoked member's runs are treated alike, and none is dropped.

**Test.** `TestACommitThatCannotSettleIsHandedOn`.

**Cost.** A new field in `holds`.

## Attempts to break it
A boat left such a commit, claimed a made-up root and a tag that is not UTF-8, and was revoked in the middle of another upload. That upload was cut and never settled.
The station retired in a second, and the others then synced, collected and had all their copies.
