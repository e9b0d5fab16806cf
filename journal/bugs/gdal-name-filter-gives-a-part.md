# Through GDAL, a name with a `+`, or in another case, found nothing

**Found by** the testing of these fixes, before they were released.

**How it showed.** `-where "scientificName='Paracalanus + Pseudocalanus'"` gave no feature, once GDAL [passed that condition on](gdal-species-filter-not-pushed.md).

**Cause.** GDAL does not escape a `+`, which a form means for a space.

**Fix.** A value that writes a space as `%20` means its `+`. Any other matches both readings.

GDAL's own `=` also ignores the case of ASCII letters, and can find an empty name. So for a layer whose schema has been read, as GDAL does, the peer first lists the spellings
that the layer has of the name, and searches for them all. That costs one count, for the first page. It needs nothing that the schema did not, so it works at sea too.

**Test.** `TestGDAL_FindsANameWithAPlus`, and `TestGDAL_FindsANameInAnyCase`, which compares with GDAL's own answers.
