# A box that ends at 180 misses a record at -180

**Found by** the known list.

**How it showed.** `--bbox=170,-20,180,-15` found one of two records at one place.

**Cause.** A box compared longitudes as numbers.

**Fix.** It takes the two for one meridian, as a polygon does. [Its margin](box-misses-what-the-same-polygon-finds.md) has
the keys.

**Test.** `TestABoxFindsWhatItsPolygonDoes`. One case of `TestFilterMeaning` had expected the miss.
So had the promise checker's filter, which now demands both records.
