# A classified family with a bare author found nothing

**Found by** the tester of clients.

**How it showed.** `--taxon "Inachidae MacLeay"` counted 0 with exit 0, where `--taxon Inachidae` found a crab.

**Cause.** Whether two readings of a name differ was judged by the records' own names alone.

**Fix.** `taxa.CheckReadings` asks the classification too, and the search is refused with both readings. To drop the word because the shorter name is listed would widen `Gadus Ogac` to its genus.

**Test.** `TestClassifiedFamily_withADoubtfulAuthor`.
