# A table's own apostrophes were taken for guards

**Found by** the testing of the fixes to imports.

**How it showed.** `'+' means present` lost its first character, and the id `'-17` came again as `-17`.

**Cause.** Guards were taken off in any table with ids.

**Fix.** Only a table with a column for its root is guarded or unguarded. So an export that has lost that column keeps
its guards, and an earlier build's export still loses an apostrophe that stands before a formula's start.

**Test.** `TestImport_KeepsTheApostrophesOfATableThatIsNoExport`.
