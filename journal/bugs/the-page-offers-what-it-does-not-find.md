# The page offered a name and a count that it then didn't find

**Found by** the second tests of the page, as `summary-splits-a-name-that-it-offers` and `data-set-row-finds-more-than-it-counts`.

**How it showed.** Summary offered `measurement:Biomass, wet`, and took it for two names. In the list of data sets, "lacks
datasetName" counted 1 record and found 3, as two had a blank name.

**Cause.** The list of names was split before the records' own were looked at. A summary tells a blank value from none, and 7 from
"7", and no condition does.

**Fix.** An offered name is whole, as one in quotes is. Groups that no condition tells apart are one row. Neither costs anything.

**Test.** `web/test/figures.test.js`.

**Smaller slips of the same tests.** Back closed Rules with uncommitted text, which now stays (`rules`). The notice of an import's
breaches outlasted its undoing (`figures`). Review now says that it leaves out the hidden side of a conflict. An undo's message
still names a member who has no name by its id, as others read it too.
