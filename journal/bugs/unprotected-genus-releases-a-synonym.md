# Listing a genus under `unprotected` also releases the protected species' own synonym

**Found by** the trial of the fixes to publishing.

**How it showed.** `unprotected: [Raja]` made `Raja batis` exact.

**Cause.** A name took along all that start with it.

**Fix.** It does only if a classification had it under the rule as a whole.

**Test.** `TestAnUnprotectedGenusTakesOnlyItsOwnSpeciesAlong`.
