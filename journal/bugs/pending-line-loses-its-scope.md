# A line of `pending` could delete more than its edit had

**Found by** the testing of edits, as a lead.

**How it showed.** The delete of one side of a conflict was listed as a plain delete.

**Cause.** A plain line has no scope.

**Fix.** Such an edit is listed in the form that `commit` refuses, as concurrent ones are. `pending --edits` carries it whole.

**Test.** `TestPending_ListsNoLineThatDeletesMoreThanItsEdit`.
