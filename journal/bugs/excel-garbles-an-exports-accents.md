# Garbled accents were written back

**Found by** the tests of `d98252e2`, in the part "files".

**How it showed.** Excel opened an export as Windows-1252, and the untouched `Tromsø` became `TromsÃ¸`.

**Cause.** Only numbers and booleans were known to be respelt.

**Fix.** A cell that is its exported bytes in a usual code page is untouched, and an edited one is mended. Exports get no byte-order mark, as that would change the first heading for scripts. See [the design](../sheets-three-ways.md).

**Tests.** `TestUpdateColumn/garbled`, in `internal/front/dwc`.
