# A station that is corrected to 99 in pandas is stored as the text `99.0`

**Found by** the tests of the clients.

**How it showed.** Only in a file that was saved with decimal commas.

**Cause.** A column was known to have gained a decimal only by `.0`.

**Fix.** `,0` shows it too.

**Test.** `TestUpdateColumn/pandas_with_commas`.
