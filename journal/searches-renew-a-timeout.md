# A search for a root renewed the timeout

**How it showed.** In [the check of the promises](promise-checker.md) (finds S and L), while some peers were silent. A `revert` took 7.0 s for `2s`: three searches for one root took a second each, and a fetch then had the whole timeout.
A `log --root` took 5.5 s for `3s`, although it knew what the root was after 0.01 s. A `get --root` at a commit on a collected base took 9.5 s for `5s`, as it looked for the commit and then for the base.

**Cause.** `Exchange.Locate` succeeds if anybody has said what the root is, even the station itself, and however long it then waited for the others. A wait that succeeds cleared the command's debt.

**Fix** (`exchange/search.go`). The end of a search is no progress. A word that the command has not heard before is, when it comes: what a root is, or that one more station has collected it. What is said of a commit counts for its base.
The time since is charged, unless it is under 0.4 s and a boat's two round trips, so that many quick searches don't add up on a long link.

A search with little time left could miss a boat that retains a root, and call that collected. So the first word that most witnesses have collected it renews the timeout, which leaves that boat its second.
And a command remembers the answers of a whole search that found a root collected, and doesn't ask again.

**Tests.** In `exchange`, and each fails without the fix: `TestSearchesThatWaitForASilentPeerAreTakenOffTheTimeout`, `TestOnlyTheFirstWordOfARootIsProgress`, `TestThatACommitsBaseIsCollectedIsNewsOnlyOnce` and `TestACommandRemembersWhoRetainsACollectedRoot`.

The first was a known bug's test, and has the same checks. So has `TestACommitsCollectedBaseIsSoughtWithWhatIsLeftOfTheTimeout` in `atlas`, but its made-up network now charges its waits as the real one does.
So it only shows that `Resolve` doesn't undo that. The third of those above shows the fix itself.

**Cost.** A station's read at a boat's merge waits up to 5 s for a silent station, and all of that now comes off the timeout, where a quarter of the timeout did. What follows has the rest, and at least 0.75 s, to get somewhere. No message changes.
