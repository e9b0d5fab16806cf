# An archive's second table of occurrences was left out

**Found by** the tester of files.

**How it showed.** An event core with `fish.txt` and `benthos.txt` gave only the fish, with exit 0.

**Cause.** `openArchive` took the first table of that row type, and joined any other as an extension.

**Fix.** All such tables are read in turn, each with its own spellings. The first stays first, so numbered ids stay. An extension of the core's own row type may be more records or more columns, and is refused.

**Test.** `TestArchive_SeveralTablesOfOccurrences`.
