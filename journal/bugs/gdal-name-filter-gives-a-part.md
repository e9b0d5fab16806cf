# Through GDAL, a name with a `+` found nothing

**Found by** the testing of these fixes, before they were released.

**How it showed.** `-where "scientificName='Paracalanus + Pseudocalanus'"` gave no feature, once GDAL [passed that condition on](gdal-species-filter-not-pushed.md).

**Cause.** GDAL does not escape a `+`, which a form means for a space.

**Fix.** A value that writes a space as `%20` means its `+`. Any other matches both readings.

The reproduction also wants a name to match in any case, as it does where GDAL compares by itself. That is left: the manual has the peer apply this filter, a species is matched exactly everywhere, and so does GDAL's `=` in a GeoPackage. An empty name is still refused, with an error.

**Test.** `TestGDAL_FindsANameWithAPlus`.
