# Revoking a lost boat took its commits from those who held them

**Found by** the promise checker, and listed as K20. The tests of `d98252e2` reproduced it.

**How it showed.** A boat gave its commits to another, or to a station by file, was lost, and was revoked. The holder's next sync dropped them in
silence.

**Cause.** `DB.Disown` forgot the tips of whatever a station refused.

**Fix.** They are set aside, counted by `status` and `sync`, and printed by `pending --edits`. See [the design](../revocation.md).

**Test.** `TestRevoke_SetsAsideWhatOthersHold`.
