# GDAL's pages did not match its schema

**How it showed.** `ogr2ogr` exited 0 with absences turned into sightings, and 0.5 into 0: if the station was out of reach as it opened the layer, or if a record
was written meanwhile. Found by the tester of the clients and connectors.

**Cause.** GDAL drops the fields that the schema lacks, and guesses them if the request for it fails, both without a word. Nothing tied the pages to that request.

**Fix.** Each description of the collection puts a new `view` in its links. The server remembers the root or the failure of each view's schema, and gives its pages the same.
Reading the schema with the collection would have had QGIS, which needs none, read the whole atlas on connecting.

The tester of that fix found these, now mended:
- GDAL asks for one feature by adding `/ID` to the link, query and all. The answer ignored the layer's filter, as `items/ID` did. Both now apply it.
- GDAL doesn't escape that id, so `a#2` arrives as `a`, and it found nothing. It now gets a page of the ids that it may mean, and picks from that.
- A view's pages had no `Tidewater-Stale`. They have their schema's.
- A view is forgotten after 4,096 others or a restart, and its first page was then of the head. Views are now numbered, so that page fails.

**Tests.** Those of `internal/api/views_test.go`.

**Cost.** At sea `-spat` is not enough for GDAL: the address needs a filter, as the documents say. An open layer stays at its root. A link with a `view` does not outlast a restart.

**Limits.** A request that never reaches the server is not known to have failed. That is no bug of the server's: its pages are then right, and it is GDAL that guesses their fields without a word.
