# `--taxon "Nephtys ciliata (OF Müller, 1776)"` found only that spelling

**Found by** the tests of the fixes to names.

**How it showed.** It found 1 record of 10, with exit 0. [The new rule](../reading-names.md) had caused that.

**Cause.** All bare capitals passed for a strain's code.

**Fix.** They are an author's before a surname, before a year in brackets, or with over five letters before any year. `WOOD 1802` and `ATCC 1775` still look alike, and are left to the records.

**Test.** `TestTaxonKey`.
