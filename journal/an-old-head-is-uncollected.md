# A station's old head came back as a root that nobody could read

**How it showed.** A station came back from a backup that was older than `--retention`. A query of its old head, which all had collected, had exited 1 and said so. Now it exited 3 on every peer,
for another whole retention period, while `all_copies` was true (promises 15, 46 and 58). Found by the tester of the operator's tools.

**Cause.** A station starts the retention of its head when it learns of a newer one. It had its own share of that root, so no repair pass found a gap, and it ignored the others' word that they had collected it.

**Fix** (`custody/outdated.go`). A station notes each root that it retains, and that another reports as collected and dates earlier. It gives that root up if most other witnesses have collected it,
it has no tag and is not in use, and all stations deny having one of its segments. So a root that the stations can still serve stays. The station is not safe until it has looked, and each collection looks again.

**Tests.** `TestAnOldHeadDoesNotBringBackARootOfWhichOnlyAShareIsLeft`, and `TestAnOldHeadThatIsWholeStays` for the other side.

**Cost.** One walk of that root's top tree, and a question to every station. Nothing is decided while a station is down.
