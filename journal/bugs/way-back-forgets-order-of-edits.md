# A correction that took the way back first was undone

**Found by** the attack on [the fixes to revoking](../revocation.md), which had caused it.

**How it showed.** At two revoked stations, one boat replaced another's record without its `locality`. It reached a current station first, and when the other did, the field was back, with no conflict.

**Cause.** A copy can build only on what is ashore, so the two boats' copies are concurrent. And a put left no mark on a field that it had not seen.

**Fix.** A put's [omissions](../exact-edits.md) are conflicts now, so nothing comes back unlisted, and the later boat's `sync` names each record.
The correcting boat's next `sync` then [puts its copies in order](../rescue-without-a-call.md#copies-that-came-early), which ends those conflicts. Waiting for the other boat was no option: two that had each seen the other's commits would wait for ever.

**Test.** `TestRevoke_TheWayBackKeepsTheOrderOfCorrections`.
