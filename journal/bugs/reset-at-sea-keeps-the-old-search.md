# After Reset at sea, the old search passed for "Anywhere"

**Found by** the tests of the page.

**How it showed.** The next save or sync brought back the old box's 501 of 72,700 records, under an empty form.

**Cause.** A reset that failed cleared the table, but left the search and the address.

**Fix.** It now ends the search, and empties the address.

**Test.** "that was reset at sea stays away" in `web/test/searches.test.js`.
