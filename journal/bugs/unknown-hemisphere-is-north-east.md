# An unknown hemisphere was taken for north or east

**Found by** the tests of `d98252e2`, in the part "leads".

**How it showed.** 33.5 `Sur`, 72.25 `Oeste` was stored as 33.5, 72.25.

**Cause.** A word that was no known hemisphere counted as none.

**Fix.** The words of western Europe's languages are read, in headings too. Any other has an unsigned coordinate refused, under a heading such as `N/S`, `lat_dir` or `hemisphere`. Under vaguer headings, such as `lat_ref`, it is still passed over, as they may hold other things.

**Test.** `TestHemisphereColumns` and `TestCompanions`, in `internal/front/dwc`.
