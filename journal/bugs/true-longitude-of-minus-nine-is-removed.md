# A true longitude of -9 was taken for a code

**Found by** the testing of the known list.

**How it showed.** An air temperature of -9 took the longitude out of a sighting off Jan Mayen.

**Cause.** Any column's only negative number counted as a code.

**Fix.** Beside a real coordinate it is dropped only if a count has the code too, and its own column has no other
negative number. Otherwise the file is refused, and `--positions degrees` keeps it.

**Test.** `TestMissingCodes`.
