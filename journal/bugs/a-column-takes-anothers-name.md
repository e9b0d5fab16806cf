# `prey:scientificName` took the place of `scientificName`

**How it showed.** Cod were imported as the herring that they had eaten, and `dwciri:occurrenceStatus` made sightings of absences. Found by the tester of the clients and connectors.

**Cause.** A term loses any prefix, and the first column to come to a name got it.

**Fix.** A table is refused if a later column has the better claim to that name, with advice to `--map` the first. To give the later one the name would change ids.
A column that has no rival still loses a foreign prefix, for the same reason, and the summary now lists it.

**Test.** `TestAColumnDoesNotTakeTheNameOfALaterOne` in `internal/dwc`.

**Cost.** Such a table needs `--map`. So does an archive that lists a `dwciri` term before the plain one.
