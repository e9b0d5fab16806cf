# Originals settled beside the copies of a way back

**Found by** the attack on [the fixes to revoking](../revocation.md), which had caused it.

**How it showed.** A boat left a revoked station's root, and then deleted a record and removed a field. Another boat's sync let the originals settle, and both came back.

**Cause.** That of [a doubled rescue](rescue-doubles-handed-over.md), but a plain `sync` now made the copies.

**Fix.** The same rule. `log` still lists both the original and the copy.

**Test.** `TestRevoke_OriginalsSettleAfterTheWayBack`.
