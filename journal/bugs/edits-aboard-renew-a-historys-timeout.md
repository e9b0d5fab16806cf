# Edits that were aboard renewed a history's timeout

**How it showed.** The only station was paused during a `history --timeout 2s` of 781 edits. It exited 3 after 11 s. In 24 more tries, two were still waiting after 5 s.

**Cause.** `history` goes on past a parent that it can't reach, and each edit that it finds [clears the time lost](history-waits-add-up.md). A run of commits has many edits, so those were found without any peer,
and the next parent that was not aboard had the whole timeout again.

**Fix.** Once a parent has been waited for in vain, only what a peer sends counts as progress.

**Test.** `TestEditsThatAreAboardDoNotRenewAHistorysTimeout` in `internal/atlas`. Of 72 more tries with processes, none was still waiting after 5 s, and the longest that was timed took 3.3 s.

**Cost.** After such a wait, a history has only what is left of its timeout for its next answer.
