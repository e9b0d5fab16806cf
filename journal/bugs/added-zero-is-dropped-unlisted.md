# An added zero was dropped, and not listed

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** The code `1.1` was made `1.10`, the number 7 `007`, and a `verbatimEventDate` was spelled out. Nothing changed.

**Cause.** All three counted as the same by meaning.

**Fix.** The first and last are judged by their column, as losses are. Leading zeros in a cell of text are an edit.

**Test.** `TestUpdateColumn/zeros_added`, in `internal/front/dwc`.
