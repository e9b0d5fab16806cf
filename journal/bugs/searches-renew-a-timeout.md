# A search for a root renewed the timeout

**How it showed.** In [the check of the promises](../promise-checker.md) (finds S and L), while some peers were silent. A `revert` took 7.0 s for `2s`: three searches for one root took a second each, and a fetch then had the whole timeout.
A `log --root` took 5.5 s for `3s`, although it knew what the root was after 0.01 s. A `get --root` at a commit on a collected base took 9.5 s for `5s`, as it looked for the commit and then for the base.

**Cause.** `Exchange.Locate` succeeds if anybody has said what the root is, even the station itself, and however long it then waited for the others. A wait that succeeds cleared the command's debt.

**Fix, in part** (`exchange/search.go`). A word that the command has not heard before is progress when it comes: what a root is, or that one more station has collected it. What is said of a commit counts for its base.
Such a word gives time to what follows, and none to the search itself. Only the first word that most witnesses have collected the root renews the search too, which leaves a boat that retains it its second.

| The search has found | Its end |
|---|---|
| That most witnesses have collected the root, or a boat that has it | Still makes the timeout whole: see [below](#still-open) |
| Otherwise, a station that retains it | Is neither progress nor a loss |
| Only that fewer have collected it, or that a commit's base is collected | Is charged with the time since the last news, unless that is under 0.4 s and a boat's two round trips |

A commit that has to be fetched between the two searches is progress, so the second has a whole timeout. While no more than half of the stations have answered, the first therefore takes only a quarter of it, or a second.

**Tests.** In `exchange`, and each fails without the fix: `TestSearchesThatWaitForASilentPeerAreTakenOffTheTimeout`, `TestOnlyTheFirstWordOfARootIsProgress`, `TestThatACommitsBaseIsCollectedIsNewsOnlyOnce`,
`TestASearchIsGivenTimeForARetainerOnceMostHaveCollectedItsRoot` and `TestHalfOfTheStationsLeaveTimeToSeekACommitsCollectedBase`.

The first was a known bug's test, and has the same checks. So has `TestACommitsCollectedBaseIsSoughtWithWhatIsLeftOfTheTimeout` in `atlas`, but its made-up network now charges its waits as the real one does.
So it only shows that `Resolve` doesn't undo that. The third of those above shows the fix itself.

**Cost.** While half of the stations are silent, a command at a collected root has less time to hear from them: what is left of its timeout, and at least 0.75 s. It then exits 3. No message changes.

## Attempts to break it
**Broken, and fixed.** At first every new word renewed the search that heard it. In the smaller half of a split, one more station's word on a base then earned a whole timeout of waiting for the other half: 6.1 s for `3s`.

**Broken, and taken back.** At first every search was charged for its wait since the last news, and a command remembered that a root was collected, and didn't ask again. Both cost reads.

Six stations and nine boats ran as real processes, with one station or one boat paused. Stations and boats made 72 queries with timeouts of 1 to 8 s: at a boat's commit, at its merge, and at a collected root that another boat kept.
No query at a commit or a merge failed that had succeeded before. But beside a silent peer the collected root took about 5 s to read, and four such reads with `5s` or `6s` ran out of time where they had succeeded. They then said "collected".
And a command that remembered its first search missed a boat that was a moment late for it.

A right answer comes before a prompt one, so both are undone. In `exchange`, `TestTheWaitForARetainerLeavesTheWholeTimeoutToFetchFromIt`, `TestASearchThatFindsARootLeavesTheWholeTimeoutToFetchIt` and `TestARetainerThatMissedOneSearchIsFoundByTheNext` fail with them.

Also, a read that runs out of time as a last chance now exits 3 if a boat has just said that it has the root, where it [said "collected"](root-called-collected-while-a-peer-holds-it.md)
(`TestAReadThatRunsOutOfTimeDoesNotCallARootCollectedThatABoatRetains` in `atlas`). That costs a clear answer where the boat has only a part, and the read can't be sure of that in time.

Before that was undone, a story of 27 calls at old roots ran in the smaller half of a split. It allows 4.5 s for `3s` whatever the progress, and held in three runs of four, and with the build before in one of two. In the fourth, three calls took 7.0 s.
They had got their commit after 3.9 s, past silent custodians, and then sought its base for one timeout. That is within the contract.

A second reader then ran this build and fd2c534 on two fleets each, of five real stations, with one station or one boat paused. Boats and stations made 36 queries with timeouts of 1 to 8 s, at a collected root that another boat kept.
This build answered 28 and exited 3 for the rest. fd2c534 answered 22, and called the root collected five times. No query failed here that had succeeded there.

## Still open
While a station or boat is silent, a search waits a second for it if most witnesses have collected the root, and up to 5 s if only a boat has it. Its end makes the timeout whole, even if the command had heard it all before.
Only the search for a root that this peer did not know is then charged again, with at most a quarter of the timeout. So the `revert` and the `log --root` above can be as late as they were. Of the queries just above, those with `2s` beside a paused station exited 3 after 3.8 and 4.5 s.

To charge that wait was tried, as told above. The fetch that follows may have to wait for the same silent peer before it turns to the boat, and then needs the whole timeout.
`TestKnownBugEachSearchForACollectedRootRenewsATimeout` in `exchange` shows it.

## Afterwards
A search counts only the first time that it finds where a root is. [One clock](../one-clock.md) has the fix, and the new names of the tests.
