# GDAL dropped fields that came late

Covers `gdal-drops-late-fields`.

**How it showed.** `ogr2ogr` copied 120,000 records without `occurrenceStatus`, which only the last 20,000 had, so absences became sightings.

**Cause.** The schema was drawn from the first 100,000 records, and GDAL keeps only the fields that it names.

**Fix.** It is drawn from the whole layer, as a stream, and remembered by root and filter as before.

**Test.** `TestTheSchemaHasFieldsThatComeLate` in `internal/api`.

**Cost.** Opening a layer at a new root reads all its records once, where it read 100,000 at most.
