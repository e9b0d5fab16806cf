# A typed sheet could not mend a spelling

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** `2020-12-25` over the text `25/12/2020` was passed over, and `-55.5` over a typesetter's minus was not even listed.

**Cause.** Tidying was always taken for a program's work.

**Fix.** It is an edit in a text file with no root and no other sign of a program. Elsewhere it is listed, and `--edited` writes it.

**Test.** `TestASheetThatIsTypedMendsSpellings`, in `internal/front/dwc`.
