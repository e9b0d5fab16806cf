# An export that has been through readr has `3700` written over the rectangle `37F2`

**Found by** the tests of the clients.

**How it showed.** `write_csv(read_csv(export))` also made `5` of `5L`, and `1020` of `10,20`. All were written, with exit 0.

**Cause.** Only base R's readings were known. readr takes D, F, L and S to start an exponent, and drops every comma, as a run of it showed.

**Fix.** Those readings are in doubt too, unless another cell of the column has kept such a code. A rule that doubts any column of texts that has become numbers was passed over: mending `ca. 5` and `30 m` is ordinary work. So a program with yet other readings would be missed again.

**Test.** `TestUpdateColumn/exponents_in_readr`
