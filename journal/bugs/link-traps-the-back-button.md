# A link trapped the Back button

**Found by** the tests of the page.

**How it showed.** After `#min_depth=150&max_depth=160`, Back led to the same search.

**Cause.** The page adds `absences` to an address that lacks it, and did that as a new step of the history, each time that one came back to it.

**Fix.** An address that is followed is completed in place.

**Test.** "from a link leaves the way back" in `web/test/searches.test.js`.
