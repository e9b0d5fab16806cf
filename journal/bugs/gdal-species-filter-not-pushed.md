# GDAL downloaded the whole atlas to find one species

**Found by** the testing of the clients.

**How it showed.** 20 matches among 20,000 records took 21 pages.

**Cause.** GDAL looks for a layer's parameters under its path from the landing page on, and our document's paths began with `/ogc`.

**Fix.** `/ogc/api` has only the standard's paths, with `/ogc` as their server. `/api/openapi.json` is as it was.

**Test.** `TestGDAL_PassesTheSpeciesOn`.
