# `members` waits for the one station that it has asked

**How it showed.** In [the check of the promises](promise-checker.md), two of six stations were cut off just after a boat began `members --timeout 3s`. It exited 3, with a true list of those that the boat knew.

**Cause,** by the code, as that run has no trace. `Directory.Ashore` tries another station only once the first has failed, and a cut can take longer than such a timeout to notice.

**Still open.** `TestKnownBugAListOfMembersWaitsForTheOneStationThatWasAsked` shows it with a station that doesn't answer. No fix was tried. One would ask a second station beside the first,
but only for a read, as `Ashore` also serves requests that write.
