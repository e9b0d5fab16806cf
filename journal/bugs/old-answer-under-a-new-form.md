# The old answer stood under a new form

**Found by** the tests of the page.

**How it showed.** After a date was changed, the count, map and Download were those of the search before.

**Cause.** Only Search compared the form with anything. The same held for every other field.

**Fix.** At each edit the form is compared with the filter of the answer on show. While they differ, or a date is half typed, the answer is dimmed and marked, and Reports, Download and Correct all are off. To search at each change was rejected: a year is typed through 0002, 0020 and 0202, and the link may be dear.

**Test.** `web/test/searches.test.js`.
