# A row of descriptions became a record

**Found by** the reading of the documents (K28).

**How it showed.** A record `Unique id` of the species `Latin name`.

**Cause.** Only a row of units was known.

**Fix.** A first row with no number or date, and words where those belong, is skipped if its id or name describes such a column. Units in it are heeded. With other words there, as in another language, it is refused. A record that says `unknown` throughout, or whose id has a digit, stays one.

**Test.** `TestDescriptions`.
