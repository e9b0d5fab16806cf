# The page did not doubt a field

**Found by** the tests of the page.

**How it showed.** `depth > 50` gave "0 records", where the command line warns that the field may be misspelt.

**Cause.** Only the command called `index.Doubts`.

**Fix.** An empty answer of `/api/map` has `doubts`, which the page shows. For a heading of the table, it offers the condition with that field.

**Test.** `web/test/searches.test.js`.
