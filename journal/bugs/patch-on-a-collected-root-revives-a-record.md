# A patch on a collected root brought back a record that was deleted there

Covers `patch-on-a-collected-root-revives-a-record`.

**How it showed.** `patch --root R` of a record that was deleted at R is bad input. Once R was collected it exited 0, and the record was back for everybody, with no conflict. An edit of a record that was made after R passed too.

**Cause.** So that [a rescue](rescue-drops-a-value.md) can be made on such a root, its edits were checked against the head, where the record only had to have been written.

**Fix.** R's log is never collected. If it has all the dots of the head's record, nobody has edited that since, and it was as it is. If it has one of its live marks, it was live. For any other record, R's commits are read, as `history` does.

**Test.** `TestAnEditOnACollectedRootNeedsARecordThatWasThere` in `internal/atlas`.

**Cost.** A patch or delete on a collected root, of a record that has been edited since, reads R's commits, and exits 3 if they are out of reach.

## However large the root
**How it showed.** The search was left out if R had over 250,000 edits, and a record that had been edited since was taken to have been there.

**Cause.** Only R's commits can tell. The head's record has the same bytes whether a later put made it or replaced it, and nothing lists commits by record. To refuse in doubt would lose a rescue.

**Fix.** The search has no limit. It goes from the newest commits back, 250,000 edits at a time, and keeps only those of the records in doubt. Once it has an edit of each,
it leaves out all that those had seen. It runs before the commit takes its turn to write, so puts go on meanwhile.

**Tests.** `TestALargeCollectedRootIsNotTakenToHaveARecordThatCameLater`, which has the checks of the known bug's test, and three more cases in `TestAPatchOnALargeCollectedRootRevivesNothingInSilence`.
`TestAStationSearchesItsOwnCommitsWhilePutsGoOn` fails if the search has the turn. `TestASearchEndsAtTheLastEditsOfItsRecords` and `TestASearchThatLeavesOutOldCommitsAgreesWithTheRoot` check what is left out.

**Cost.** Time and traffic, about 45 bytes an edit, which go to the cache while the disk has 1 GiB free. If a record was not in R at all, or the records' last edits are in over 64 commits, all of R's commits are read, once for each 16,384 lines.
That can be gigabytes, so a large atlas's rescues are best committed on a station. No format has changed.

## Still open
The root that such a commit returns is R and that commit. Another peer couldn't tell it from any old commit's root, and said that it was collected, until [it was told](commit-on-collected-root-unreadable.md).
So does the peer that made it, if it would have to read over 250,000 edits, or R has a fork. The commit is safe, and is in the head. To return the head would break the promise that a commit's root is its parent and itself, and to refuse the commit would lose the rescue.

Reading any commit's root from its commits was tried, if a station has collected its base. That test then passed. But the root of an old `put` was answered too, where it must be said to be collected (promise 46),
and a read of any commit's root had to ask the stations first, also at sea. Nothing says when a root was collected, so the two kinds can't be told apart. It was taken out.

## Attempts to break it
**Broken, and fixed.** A crowded record's summary has only one of its dots, so its tombstone always took a search. On a root of over 250,000 edits a patch then revived it, with no conflict.
Its shares are now read (`TestAPatchOnALargeCollectedRootRevivesNothingInSilence`).

**The root that is returned** can now be read on the peer that made it. That notes the root, and reads it as pending commits over the newest retained root under it (`TestThePeerThatCommitsOnACollectedRootCanReadTheResult`).
With processes, `query`, `get`, `diff`, `history` and `conflicts` then worked on a boat and a station, also after `sync` and `gc`. It can't be tagged, verified, reverted or given to `commit --root`.
**Cost:** a note like those of parents, and up to 250,000 edits for each such read.

A boat whose head is older than R must sync first: its commit on R exits 3.

**Broken, and fixed.** `verify` of such a root checked the trees of the retained root under it, which may be the empty one, and said `ok` with 0 records. It says again that the root was collected (`TestVerifyDoesNotPassARootThatIsReadFromItsCommits`).

**Held.** In 177 random histories of three peers, with imports, deletes and commits on older roots, the root was read from its commits, 81 times over a tagged root. A fourth peer had read it from its real trees before the collection.
Queries, records, conflicts, histories, a diff and the log were the same, and a merge gave the same hash. The raw states of deleted records and of imported ones may differ; `Get` says of the latter that it may lack their conflicts.
With processes, `query`, `get`, `conflicts`, `history` and a CSV export with its credit agreed with a twin that had collected nothing, and `resolve --root` worked.

**Held, without the limit.** With processes, on a collected root of 1.2 million edits, a new boat patched a record of the last import after fetching 1.6 MB, and one of the first after 6.2 MB. A later record and one that was deleted there were refused,
on the boat and the station, in under 0.5 s; `fd2c534` took the former. With the station paused during the search, the patch exited 3 after 3.2 s for `3s`, and was refused once it was back.

**Broken, and fixed: forks.** In 300 random histories of four peers, with wrong clocks, the search gave what a search that leaves nothing out gives, and what the root has, for all 1,767 records asked about.
With two of them as one forked writer, it called 47 records absent that the root had, so their rescue exited 2. It went by numbers, and took a delete that had seen one branch to have seen the other.
The head's dots were judged in the same way, which took or refused 22 of 1,200 patches wrongly, without a search. Both now follow the branches, and none of those is wrong
(`TestAnEditOnACollectedRootTellsTheBranchesOfAForkApart`). **Cost:** a record with a value from after a fork always takes a search, which reads all of that writer's commits since the fork.

On a small disk the search [filled the store](removed-field-comes-back.md#attempts-to-break-the-search). That is mended too.
