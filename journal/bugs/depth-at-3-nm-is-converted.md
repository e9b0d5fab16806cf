# Depths under `Depth at 3 nm` were multiplied by 1,852

**Found by** the reading of the documents (K30).

**How it showed.** 5 m became 9,260 m.

**Cause.** A length after a number was ignored only if another word followed.

**Fix.** A length after a word such as `at` is never the unit. After a bare number, as in `Depth 2 ft`, it may be either, and the import is refused.

**Test.** `TestUnitsInHeadings`.
