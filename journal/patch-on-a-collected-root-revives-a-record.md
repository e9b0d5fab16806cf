# A patch on a collected root brought back a record that was deleted there

Covers `patch-on-a-collected-root-revives-a-record`.

**How it showed.** `patch --root R` of a record that was deleted at R is bad input. Once R was collected it exited 0, and the record was back for everybody, with no conflict. An edit of a record that was made after R passed too.

**Cause.** So that [a rescue](rescue-drops-a-value.md) can be made on such a root, its edits were checked against the head, where the record only had to have been written.

**Fix.** R's log is never collected. If it has all the dots of the head's record, nobody has edited that since, and it was as it is. If it has one of its live marks, it was live. For any other record, R's commits are read, as `history` does.

**Test.** `TestAnEditOnACollectedRootNeedsARecordThatWasThere` in `internal/atlas`.

**Cost.** A patch or delete on a collected root, of a record that has been edited since, reads up to 250,000 edits, and exits 3 if they are out of reach.

## Still open
If R has more edits than that, a record that has been edited since is taken to have been there (`TestKnownBugALargeCollectedRootIsTakenToHaveARecordThatCameLater`). The edit is then concurrent with those later ones, and replaces none of them.
The head's record has the same bytes whether a later put made it or replaced it. To refuse in doubt would refuse the rescue of every edit whose record another member has touched since, and lose those edits.

Such an edit brings no record back in silence. If the head's tombstone has no later dot, it is refused without a search. If it has one, that delete had not been seen, and is a conflict.
Only R's commits can tell more. Those since R can't, as a put doesn't say whether it found a record, and nothing lists commits by record. To read all of R's would take gigabytes for one rescue in a large atlas.

The root that such a commit returns is R and that commit. Another peer can't tell it from any old commit's root, and says that it was collected (`TestKnownBugTheRootOfACommitOnACollectedOneCannotBeReadElsewhere`).
So does the peer that made it, if it would have to read over 250,000 edits, or R has a fork. The commit is safe, and is in the head. To return the head would break the promise that a commit's root is its parent and itself, and to refuse the commit would lose the rescue.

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
