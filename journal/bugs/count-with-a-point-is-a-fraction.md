# A count of `12.345` was a fraction

**Found by** the reading of the documents (K31).

**How it showed.** Beside a latitude of `55.5`, 12,345 fish were 12.345.

**Cause.** The other columns' decimal mark settled it, though a count has no fractions.

**Fix.** Only the count's own column or `--decimal` makes it a fraction. To read it as thousands unasked was ruled out, as raised catches are often published as fractional counts. A column in which all end in `.000` is still read. Depths and quantities of `12.345` beside points stay decimals, as to refuse them would refuse most sound tables.

**Test.** `TestRespellNumbers`.
