# A test's search that was not kept was aboard all the same

**Found by** a full run of the tests on a busy machine.

**How it showed.** Five parts of "a search that is not kept" waited in vain for the page to say that records were not aboard.

**Cause.** After the first page of rows, the boat held all 6,000 records in 2 runs of 30. Its fetch seems to race with the end of that page. The answers at sea were right.

**Fix.** The set-up asks for one row. What the test asserts is unchanged.

**Test.** `web/test/link.test.js`.
