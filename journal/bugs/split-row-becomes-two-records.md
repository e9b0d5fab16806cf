# A split row became two records, if another row was short

**Found by** the reading of the documents (K29).

**How it showed.** The rest of a remark became a record `then mended`, of the species `2020-05-05`.

**Cause.** Lines that add up to a row were only counted, and put down to chance if as many others were short.

**Fix.** Their cells are looked at too. A line is refused if they fit the columns better as the rest of the line before than as a row. Where all columns look alike, the count still decides.

**Test.** `TestSplitRows_amongShortOnes`.
