# A sorted first page passed for the whole answer

**Found by** the test of the clients.

**How it showed.** `/api/query?sort=F&limit=100&fields=F` gave 100 of 250 records with status 200 and no `next`, which is how a last page looks.

**Cause.** A sorted page's `next` is its last record's id, which `fields` had left out. The manual asked for `occurrenceID`, but only a second page was refused without it.

**Fix.** The peer always reads the id, and leaves it out of the answer if it was not asked for.
The first attempt refused such a page. That was dropped, as the OpenAPI document allowed it, and a client that wants only the ten largest values would have broken.

**Test.** `TestSortedPage_withoutIDs`.
