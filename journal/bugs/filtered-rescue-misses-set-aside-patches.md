# A filter missed records that set-aside commits had patched

**Found by** the attack on [the fixes to revoking](../revocation.md), which had caused it.

**How it showed.** `pending --edits --species X` left out set-aside records that had been patched to X.

**Cause.** Records were tested at the head, which lacks those commits.

**Fix.** They are tested at the head joined with all that is set aside. If that needs records which are out of reach, nothing is printed.

**Test.** `TestRescue_FiltersWhatIsSetAsideAsItsAuthorWould`.
