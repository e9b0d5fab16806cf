# A fish got the length of another haul's

**How it showed.** Each haul numbered its fish from 1. One haul, imported with the cruise's `--measurements`, got the other hauls' lengths too.
Found by the tester of the clients and connectors.

**Cause.** A row's `eventID` counted only if several occurrences in the file had its id.

**Fix.** A row whose event is not the occurrence's, nor above or below it, is counted in the summary as left out. An archive's link to an occurrence core is still trusted.

The tester of that fix found that the same file, imported again, then took measurements away. Ids that differ only by space, or as `1` and `1.0`, are now one event.
The import log marks a record that lacks such rows, and an import that would change one without that mark is refused until it has `--corrects`.

**Tests.** `TestAFishGetsNoMeasurementOfAnotherHaul`, `TestTheSameFileChangesNothingThatAnOlderBuildImported` and `TestAnImportTakesNoMeasurementAwayUnasked` in `internal/dwc`.

**Cost.** Rows with a misspelt `eventID` are left out too, and so are those of a related event that no table relates. A join remembers each occurrence's event.
