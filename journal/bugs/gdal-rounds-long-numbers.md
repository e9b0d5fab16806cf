# GDAL rounded whole numbers of over 15 digits

**Found by** the testing of the clients.

**How it showed.** Five barcodes of 18 digits were one wrong number in a GeoPackage, with exit 0.

**Cause.** The schema called all that fits 64 bits a `number`, which GDAL holds as a double.

**Fix.** A field with a whole number beyond 2^53 is a `string`. `integer` would not do: by its source, GDAL's driver makes 32 bits of that.

**Test.** `TestGDAL_GetsLongNumbersWhole`.
