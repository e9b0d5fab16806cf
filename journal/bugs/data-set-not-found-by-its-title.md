# A data set was not found by its title

**Found by** the tests of the page.

**How it showed.** The title that Reports shows found nothing under *Data set*, with no reason given.

**Cause.** A title belongs to an import's credit, and the filter reads three fields of the records.

**Fix.** An empty answer says so, and offers a list of the values of those fields. The filter is unchanged, as kept queries depend on what it selects.

**Test.** `web/test/searches.test.js`.
