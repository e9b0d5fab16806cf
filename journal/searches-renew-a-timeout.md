# A search for a root renewed the timeout

**How it showed.** In [the check of the promises](promise-checker.md) (finds S and L), while some peers were silent. A `revert` took 7.0 s for `2s`: three searches for one root took a second each, and a fetch then had the whole timeout.
A `log --root` took 5.5 s for `3s`, although it knew what the root was after 0.01 s. A `get --root` at a commit on a collected base took 9.5 s for `5s`, as it looked for the commit and then for the base.

**Cause.** `Exchange.Locate` succeeds if anybody has said what the root is, even the station itself, and however long it then waited for the others. A wait that succeeds cleared the command's debt.

**Fix** (`exchange/search.go`). The end of a search is no progress. A word that the command has not heard before is, when it comes: what a root is, or that one more station has collected it. What is said of a commit counts for its base.
The time since is charged, unless it is under 0.4 s and a boat's two round trips, so that many quick searches don't add up on a long link.

Such a word gives time to what follows, and none to the search itself. But a search with little time left could miss a boat that retains a root, and call that collected.
So the first word that most witnesses have collected it renews the search too, which leaves that boat its second (`TestASearchIsGivenTimeForARetainerOnceMostHaveCollectedItsRoot`).
And a command remembers the answers of a whole search that found a root collected, and doesn't ask again.

A commit that has to be fetched between the two searches is progress, so the second has a whole timeout. While no more than half of the stations have answered, the first therefore takes only a quarter of it, or a second
(`TestHalfOfTheStationsLeaveTimeToSeekACommitsCollectedBase`, which fails without that).

**Tests.** In `exchange`, and each fails without the fix: `TestSearchesThatWaitForASilentPeerAreTakenOffTheTimeout`, `TestOnlyTheFirstWordOfARootIsProgress`, `TestThatACommitsBaseIsCollectedIsNewsOnlyOnce` and `TestACommandRemembersWhoRetainsACollectedRoot`.

The first was a known bug's test, and has the same checks. So has `TestACommitsCollectedBaseIsSoughtWithWhatIsLeftOfTheTimeout` in `atlas`, but its made-up network now charges its waits as the real one does.
So it only shows that `Resolve` doesn't undo that. The third of those above shows the fix itself.

**Cost.** A station's read at a boat's merge waits up to 5 s for a silent station, and all of that now comes off the timeout, where a quarter of the timeout did. What follows has the rest, and at least 0.75 s, to get somewhere. No message changes.

## Attempts to break it
**Broken, and fixed.** At first every new word renewed the search that heard it. In the smaller half of a split, one more station's word on a base then earned a whole timeout of waiting for the other half: 6.1 s for `3s`.

Six stations and nine boats ran as real processes, with one station or one boat paused. Stations and boats made 72 queries with timeouts of 1 to 8 s: at a boat's commit, at its merge, and at a collected root that another boat kept.
The build before did the same once, on another fleet, so the two differ by chance too. No query at a commit or a merge failed that had succeeded before. Beside a silent peer, the collected root took about 5 s to read in both.

That shows a cost. The second that a search waits for a retainer now comes off the timeout, so four such reads with `5s` or `6s` ran out of time where they had succeeded. Those with `8s` all succeeded.
A read that runs out of time at such a root [says "collected"](root-called-collected-while-a-peer-holds-it.md), as before. A boat now says that beside a silent station too, where its question used to be cut short, and it exited 3.

A story of 27 calls at old roots, in the smaller half of a split, allows 4.5 s for `3s` whatever the progress. It held in three runs of four, and with the build before in one of two. In the fourth, three calls took 7.0 s.
They had got their commit after 3.9 s, past silent custodians, and then sought its base for one timeout. That is within the contract.
