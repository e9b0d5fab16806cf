# An export that GDAL saves as CSV gives every record the fields `X` and `Y`, and an edited `false` becomes text

**Found by** the tests of the clients.

**How it showed.** After `ogr2ogr -lco GEOMETRY=AS_XY` all records changed, and `--where alive=false` missed the edited one.

**Cause.** Only WKT was known as a point, and 1 and 0 as booleans only in untouched cells.

**Fix.** `X` and `Y` are the point if some row has the exported one there. Otherwise they are the user's own columns. 1 or 0 in place of a boolean is one.

**Test.** `TestMovedPoint/saved_as_X_and_Y` and `TestUpdateColumn/bits`.
