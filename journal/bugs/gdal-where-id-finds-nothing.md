# GDAL found nothing by a field that is named `id`

**Found by** the testing of the clients.

**How it showed.** `-where "id='u1'"` gave no feature, and `LIKE` gave one.

**Cause.** If the first feature has an id, GDAL turns that condition into a request for the feature `u1`.

**Fix.** In a view whose schema has such a field, features have no id of their own, so GDAL compares the field. `occurrenceID` still names each.

**Test.** `TestGDAL_FindsByAFieldNamedID`.
