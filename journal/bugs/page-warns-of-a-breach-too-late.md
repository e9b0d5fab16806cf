# The page warned of a breach only after the write

**Found by** the tests of the page. The numbers are those of its list of 31 faults.

**How it showed.** The preview of an import said nothing of the rules, and nor did a choice in Conflicts (fault 16). Removing a field
asked "Delete anyway", a wrong snapshot in Review had to be typed anew, and one notice said both "It is back" and "not answering" (24).

**Cause.** Breaches were looked for in the commit, which a dry run lacks. The notice had the claim twice, and one was put in the past.

**Fix.** Over HTTP, a dry run's rows are checked on their way to the database. So it also counts those that are unchanged, and misses
a required cell that an update blanks, of which the import itself still warns. A choice is checked as a patch, and asks first.

**Test.** `web/test/warnings.test.js`, and the last of `web/test/handins.test.js`.
