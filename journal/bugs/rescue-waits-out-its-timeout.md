# While most witnesses are down, a rescue of several authors waits out its timeout before it succeeds

**Found by** the tests of the fixes.

**How it showed.** With two of three stations down, `commit` of such a file on the third took its whole `--timeout`, and exited 0.

**Cause.** The [fix that asks who is revoked](rescue-revert-undoes-the-wrong-member.md) waits for the list of members.

**Why it is open.** No fix was tried. A shorter wait would bring that loss back on a slow link.

**Test.** `TestKnownBugARescueOfTwoAuthorsWaitsOutItsTimeout`
