# A nested WKT filter held a core

Covers `nested-wkt-holds-a-core-for-hours`.

**How it showed.** 8 MB of `GEOMETRYCOLLECTION(` from a reader kept a station busy for hours.

**Cause.** The text was parsed before its kind was looked at, and the parser reads the rest again at each level.

**Fix.** Text that does not start with `POLYGON` or `MULTIPOLYGON` is refused before it is parsed. Nothing else was ever accepted.

**Test.** `TestACollectionIsRefusedWithoutBeingParsed` in `internal/index`.

**Cost.** None.

## Attempts to break it
Long rings, many polygons, and runs of brackets, commas and digits all parse in linear time. But 8 MB allocated up to 222 MB, and a request may have 64.
A filter's area and dates may now have 4 MiB together (`TestAHugeFilterIsRefusedWithoutBeingParsed`). A kept query with more must be released.
Records are matched against a polygon only by the peer that asks.
