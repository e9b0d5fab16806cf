# A boat that publishes before and after its sync lets out a haul that the rules still protect

**Found by** the tests of publishing.

**How it showed.** A boat published, synced and published, and a skate's haul became exact.

**Cause.** A guard was subtracted that had never been added, as the record under a pending row had not been aboard.

**Fix.** The counts of guards are gone. The note is a set of keys, which only decides whether all must be read, and is left
out when it is large. A change to a protected haul now reads every record. See [failing closed](../failing-closed.md).

**Test.** `TestABoatsOwnCommitsAndWhatLiesUnderThemProtect`.
