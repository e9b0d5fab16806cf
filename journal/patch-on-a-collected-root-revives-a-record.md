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

The root that such a commit returns is R and that commit, so it can't be read either, and is said to be collected (`TestKnownBugTheRootOfACommitOnACollectedOneCannotBeRead`). The commit is safe, and is in the head.
No fix was tried. To read it takes a rebuild of R from all its commits, and to refuse the commit would again lose the rescue.
