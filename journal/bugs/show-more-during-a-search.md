# Show more during a search left a script error

**Found by** the tests of the page.

**How it showed.** On a slow link, the old rows' button could be pressed while no search was shown.

**Cause.** A new search didn't hide it.

**Fix.** It does. A download that was asked for before the new search still arrives, as it should.

**Test.** "offers no more rows of the one before" in `web/test/searches.test.js`.
