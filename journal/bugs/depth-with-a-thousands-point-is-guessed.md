# A depth of `1.200` was read as 1.2 with nothing to show that

**Found by** the testing of the known list.

**How it showed.** A table with tabs and the depths `1.200`, `850` and `2.450` was imported with 1.2 and 2.45.

**Cause.** The point was the decimal mark unless something spoke against it.

**Fix.** The guess is deleted, and so is the one for a count of `1,200`. A table in which no number shows its mark now
needs `--decimal`.

**Test.** `TestRespellNumbers`, of which two cases pinned the guesses.
