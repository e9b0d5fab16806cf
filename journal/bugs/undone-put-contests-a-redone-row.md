# An undone put contests a row that was redone meanwhile

**Found by** seed 1739 of `test/editcheck`, which fails at 8c8afbac too.

**How it shows.** A row is taken back at sea, and later redone. Another member, who has seen only the undoing, puts that record and undoes the put. The row shows, with a `_deleted` conflict. Nothing is lost.

**Likely cause.** The put removes the mark that took the row back, and its revert writes that again, where the redo has not seen it.

**Open.** No fix was built. Without that mark, an edit of the undone row would be left as a record by itself, with no conflict.

**Test.** `TestKnownBugAnUndonePutContestsARowThatWasRedoneMeanwhile`.
