# HTTP: whole answers, and what GDAL needs

## Hold, then send
A query can fail at its last leaf, and a CSV or NDJSON body that ends early looks complete. The usual remedies are to
stream and then break the connection, or to end with a trailer. Neither was built: both rely on every client and proxy
noticing. Instead the whole answer is held (4 MiB in memory, the rest on disk) and sent with its length, so that a
failure is a status code. CSV and Parquet need that first pass anyway, to learn their columns.

The price is the wait for the first byte, and twice the answer's size in `$TMPDIR`. `tidewater export`, which shares the
code, spent this on the 74,597 sample records (49 MB of NDJSON), not counting the peer's own work:

| Format | CPU seconds | Size |
|---|---|---|
| GeoJSON | 0.17 | 59 MB |
| CSV | 0.60 | 37 MB |
| GeoParquet | 1.15 | 2.2 MB |
| Darwin Core Archive | 1.16 | 2.4 MB |

When the peer was killed between two pages of an OGC download, `ogr2ogr` exited with 1.

## What the real ogr2ogr found
The server passed its own OpenAPI checks, and GDAL 3.6 still got wrong data from it in two ways (`TestGDAL`):

- **It guesses the fields from the first ten records.** On the samples it kept 32 of 66 fields, lost `decimalLatitude`,
  and read the text `15-Oct` as the integer 15 (repeat with `-oo IGNORE_SCHEMA=YES`). So the collection links to a JSON
  Schema drawn from the first 100,000 records. That had no effect at first: the standard's relation is `describedby`, and
  this GDAL looks only for `describedBy`. Both are sent.
- **It writes the edge 0.1 as 0.100000000000000006.** Our filters compare decimals exactly, so a record on the edge was
  left out. Under `/ogc`, edges are now read as doubles.

It also asks for ten records a page unless told otherwise: 29 s for the samples, against 10 s with `-oo PAGE_SIZE=10000`.

## Paging that stopped short, with exit 0
With GDAL 3.6.2 and the North Sea sample, the documented `wkt=` address gave 460 of 5,425 records. The tests had paged
only through addresses with no parameter that needs escaping. There were three faults:

- **Links grew.** GDAL appends its first address's parameters to any link that doesn't hold the same text. Our links
  respelled them (`%28` for a bracket) and kept every copy. Links now keep the client's spelling, and each parameter once.
- **Links came before the features.** The first guess was that GDAL gives up on a long URL, so that the fix above was
  enough. But then a polygon of 300 corners (3,035 characters) gave 0 records, again with exit 0, while one of 200 corners gave
  all. GDAL fetched the page and took it for empty, as the links had pushed `"type"` and `"features"` out of its first
  few kilobytes. The links now come last, and a polygon of 3,000 corners gives all 5,425.
- **The root was a parameter.** With `root=TAG` in its address, GDAL sent both the tag and the pinned hash. Keeping the
  client's spelling means keeping the tag, which can move, so the pinned root is now part of `after`.

`numberMatched` can't come from the tree's subtree counts, which include deleted records and near misses. Counting every
answer would make a boat fetch all of it for a first page of ten. So the first page counts only if the store already holds
every entry and they are fewer than 250,000. That bound is a judgement, and wasn't tuned.

GDAL also guesses each page's types afresh, whatever the schema says, and respells dates: `-where "eventDate >= '1986-04-25'"`
gave 4,790 records, not 4,614. We found no way to stop that from the server. The documented command now sets
`OGR_GEOJSON_DATE_AS_STRING`, which gives 4,614.

## The map
The peer reduces an answer to at most 2,000 points or 8,000 cells, so what a tablet receives doesn't grow with the atlas.
Coastlines are drawn into canvas tiles, which wrap round the antimeridian by themselves. The first colour scale started at
one record, and a single stray record turned a whole survey dark; it now starts at the fifth percentile.

The page reads JSON with its own thin layer (`exact.js`), and sends only the fields that were changed. With `JSON.parse`
and a whole-record `put`, saving a correction would have rounded large integers in fields that nobody touched.

## Start-up
Parquet, YAML, XML and the text libraries add 0.8 ms and 76 kB to the binary's 7.2 ms and 1 MB of package
initialisation (`GODEBUG=inittrace=1 tidewater version`). The OpenAPI document and the list of terms are parsed only when
they are used, and the page's files stay on disk until they are asked for.
