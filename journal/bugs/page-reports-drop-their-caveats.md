# The page's reports dropped their caveats

**Found by** the tests of the page. The numbers are those of its list of 31 faults.

**How it showed.** With absences left out, Checklist said "Of which absences 0", and Summary gave a mean with no word of them (fault 7).
A checklist of what is aboard, or with unplaced taxa, looked whole (8). Members didn't say that a station was silent (12). A record
stayed open over another search after Back (10). A mean had 20 digits, and mixed units showed as JSON (23).

**Cause.** Each view chose among its answer's notes, and `/api/members` lacked its own.

**Fix.** `caveats.js` renders all of them, and each report starts with its search. Back closes a record, unless something has been
typed in it. A mean shows six digits, and its CSV has all.

**Test.** `web/test/caveats.test.js`. It also has fault 9, a box that can't be read after a good search, which was mended already.
