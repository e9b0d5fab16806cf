# The page counted by a field that no record has

**Found by** the tests of the page. The numbers are those of its list of 31 faults.

**How it showed.** `Latitude` or `Count` as a missing field found every record, ready for Correct all (fault 5). `species` or `Year`
as the key of a summary gave one blank group (6). A data set's title found nothing, and led only to a list (11).

**Cause.** Only the forms that write read a name as the page's own headings spell it.

**Fix.** `fieldMeant` reads it in every form. A name that none of the records has is pointed out beside the count, in the reports
and in Correct all. It is not refused, as to give a field to all that lack it is ordinary work. A title still finds nothing, as
[the filter is unchanged](data-set-not-found-by-its-title.md), but the answer offers that data set's search, with its count.

**Cost.** A search for a missing field is counted once more, without that condition. A boat that keeps only the matches can't do
that at sea, and says so. A summary waits for 20 records, to see their fields.

**Test.** `web/test/caveats.test.js`, `web/test/datasets.test.js`.
