# A very wide record made a GeoParquet export panic

**Found by** the tests of `d98252e2`, in the part "guards".

**How it showed.** One record with 66,000 fields made every member's export of it panic. With 60,000 the export took over a gigabyte.

**Cause.** Each field's name became a column, with no bound. The library has buffers for each, and panics past 65,534.

**Fix.** More than 16,384 fields are refused before anything is written.

**Test.** `TestGeoParquetRefusesTooManyColumns`, in `internal/front/dwc`.
