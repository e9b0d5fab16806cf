# A rescue in parts left out every delete

**Found by** the tests of `d98252e2`, in the part named *edits*.

**How it showed.** Two files, for the ids below and from `m`, had none of the boat's deletes.

**Cause.** Records were chosen by `Matcher.Match`, which no deleted one passes. Taxa, and the edits of commits outside the head, were left out
likewise.

**Fix.** Bounds of ids are compared with each edit's id alone. Other filters test a deleted record by the values that it had, and fail if those can't
be found. Printing every delete instead would remove records that the filter was meant to spare.

**Test.** `TestRescue_FiltersKeepDeletes`.
