# The rectangle `37E9` became a number

**Found by** the tests of files.

**How it showed.** Readers of an export got 37,000,000,000.

**Cause.** Any JSON number was taken for a quantity.

**Fix.** An exponent with no sign or point is a code if its column has other codes for that `measurementType`, and a number if it has other numbers. With neither, a `measurementValue` with two digits before the `E` stays text, which loses nothing. Such a table is read once more.

**Test.** `TestRespellNumbers`.
