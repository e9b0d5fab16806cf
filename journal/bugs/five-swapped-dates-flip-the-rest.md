# Five swapped dates flipped the rest

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** Those edits were dropped, and the untouched dates were swapped.

**Cause.** Five dates that fitted one order settled it, although others fitted the other.

**Fix.** They settle it only if no date, typed or untouched, speaks for the other. Five or more that are all swapped, and all in doubt, still pass for untouched, and are listed with the option that writes them.

**Test.** `TestUpdateColumn/five_swapped`, in `internal/front/dwc`.
