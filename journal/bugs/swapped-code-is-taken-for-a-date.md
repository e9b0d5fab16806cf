# Corrections of codes such as `21-03-05` to `21-05-03`, or `OCT101` to `OCT201`, are not written

**Found by** the tests of the clients.

**How it showed.** They were listed as codes that had become dates, though the column's other codes were as before.

**Cause.** Parts were compared modulo 100 and in any order, and no other cell counted as evidence.

**Fix.** A code of the same shape that is kept makes it an edit. `13-14` is of another shape than `1-2`, as no program makes a date of it. Three digits are no
part of a date, and a month's name must stay. Parts that have only changed places are otherwise in doubt.

**Test.** `TestUpdateColumn/codes_swapped` and `TestUpdateColumn/codes_with_months`.
