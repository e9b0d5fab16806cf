# Cruise `01` was taken for haul `1`

**Found by** a tester of the fixes to files.

**How it showed.** Hauls 2 and 3 got haul 1's position, remarks and measurements.

**Cause.** The [matching of respelt links](parent-event-with-decimal-point.md) judged each link by itself. The cruises had no rows, so the only event with that number was a haul.

**Fix.** The column of parents is judged as a whole. It is left as written if an event would become its own parent or, where only zeros differ, if some parent would still lead nowhere. That is one more reading of a table of events with numbered parents.

**Test.** `TestLinks`.
