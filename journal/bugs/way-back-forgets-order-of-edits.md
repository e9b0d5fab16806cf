# A correction that took the way back first was undone

**Found by** the attack on [the fixes to revoking](../revocation.md), which had caused it.

**How it showed.** At two revoked stations, one boat replaced another's record without its `locality`. It reached a current station first, and when the other did, the field was back, with no conflict.

**Cause.** A copy can build only on what is ashore, so the two boats' copies are concurrent. And a put left no mark on a field that it had not seen.

**Fix.** A put's [omissions](../exact-edits.md) are conflicts now, so nothing comes back unlisted, and the later boat's `sync` names each record. The order is still forgotten.
To keep it, a boat would have to wait for every other that had called there, and two that had each seen the other's commits would wait for ever. A rescue by hand gives the same conflicts.

**Test.** `TestRevoke_ACorrectionThatComesBackFirstIsAListedConflict`.
