# Rules did not say that they are stale

**Found by** clients.

**How it showed.** A boat that had not synced said that the atlas has no rules, with no note.

**Cause.** `RuleSet` had no `Stale`.

**Fix.** It has, on the command line and over HTTP too.

**Test.** `TestRules_sayThatTheyAreStale`.
