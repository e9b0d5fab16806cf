# `keep` is silent about credits that it lacks

**It is open.**

**How it shows.** A boat had an area's records in its cache, and kept them while the stations were out of reach. `keep` exited 0, and `export` to a file then exited 3. Nothing is wrong or lost:
`export -` prints the records, and the next `sync` brings the credits.

**Cause.** `Keep` ignores a failure to fetch the credits. That did little harm until an export without them was [no longer saved](partial-answer-exits-0.md).

**No fix has been tried.** `keep` could exit 3, but it must first be able to tell credits that are out of reach from those that are incomplete for good.

**Test.** `TestKnownBugKeepIsSilentAboutCreditsThatItLacks`.
