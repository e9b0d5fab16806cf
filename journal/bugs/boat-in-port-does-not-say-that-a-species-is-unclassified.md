# A boat in port did not say that a species is unclassified

**Found by** clients.

**How it showed.** A misspelt species gave 0 with no warning, where the station warns.

**Cause.** Only the entries of one-word names were fetched, and one that was not aboard passed for listed.

**Fix.** The check fetches the entry of every name. That costs a cold boat a sign of life and a lookup.

**Test.** `TestUnclassifiedSpecies_isToldOnABoatInPort`.
