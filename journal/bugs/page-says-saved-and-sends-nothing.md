# The page said "Saved" and sent nothing

**Found by** the tests of the page.

**How it showed.** A count of 5 was saved as 7, and the answer was lost. Typing 5 again and saving said "Saved.", and the record kept 7.

**Cause.** A draft forgets a change that equals its last reading, although an unanswered save may have outdated that. And a draft with no changes passed for saved even if the record could not be read again.

**Fix.** The fields of a failed save are `unsure` until the next reading: any value of theirs is a change. With nothing to send, the form reports only what a new reading shows, also that the record is deleted.

**Test.** "a slip whose answer was lost is taken back" in `web/test/unshown.test.js`.
