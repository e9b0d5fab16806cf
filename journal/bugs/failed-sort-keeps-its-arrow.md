# After a sort had failed, its arrow stood over unsorted rows

**Found by** the tests of the page.

**How it showed.** At sea, the heading said "Date ▲", and Show more began the list again.

**Cause.** The sort was noted before its rows came, and never taken back.

**Fix.** A failure restores the earlier sort, and its place in the list.

**Test.** "has no arrow for a sort that has failed" in `web/test/searches.test.js`.
