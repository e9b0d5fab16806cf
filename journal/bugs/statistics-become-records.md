# A line of statistics became a record

**Found by** the reading of the documents (K27).

**How it showed.** A line such as `SD` was imported if a record followed it, and so was one with a word that the import didn't know.

**Cause.** Only known words after the last record were doubted.

**Fix.** [Such a line is compared with the rows above](../ambiguous-sheets.md#lines-of-statistics), and refused if it may be either. A tester of that fix reported that some plain tables were refused, and those cases are lost. One was found again, and mended: a last species whose count is the sum of the others by chance. A last row with no date, position or event, where all above have one, is refused too, and the words are known in more languages. In a list of just names and counts, a median with an unknown word still looks like any row.

**Test.** `TestStatistics`, and `TestKnownBugAStatisticThatLooksLikeAnyRowIsARecord` for what is left.
