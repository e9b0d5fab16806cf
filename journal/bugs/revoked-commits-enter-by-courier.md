# A revoked boat's commits came in by another's file

**Found by** the tests of `d98252e2`, in the part named *guards*.

**How it showed.** The station that had revoked a boat took its later commits from a courier's file, built on them, and so settled them.

**Cause.** A swap or a file checked only its sender.

**Fix.** `DB.Unpack` judges each commit's author, and sets a revoked one's aside. See [the design](../revocation.md).

**Test.** `TestRevoke_ShutsOutACouriersFile`.
