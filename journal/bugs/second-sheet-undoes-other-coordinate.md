# A second sheet put the other coordinate back

**Found by** the tests of [the three-way comparison](../sheets-three-ways.md).

**How it showed.** One copy of an export corrected a latitude. Another corrected the longitude, and wrote the exported latitude with it.

**Cause.** A position was completed from the export, even over its own earlier import.

**Fix.** A coordinate that such an import wrote stays.

**Test.** `TestUpdateAgain/the_other_coordinate`, in `internal/front/dwc`.
