# `verify` passed a root that a boat had made up

**How it showed.** A boat named a root with the newest log over an older, sound tree. `verify` and `verify --ashore` said ok. Only `--commits` noticed.

**Cause.** They checked the tree, whoever had named it.

**Fix.** Unless this peer or a station knows a settled root, every `verify` also settles its commits again, from the base that it was merged on or else the newest known root that it holds (`CheckOrigin`).

**Test.** `TestAnyVerifyNoticesARootThatABoatMadeUp` in `internal/attack`.

**Cost.** One more round trip for a root that the peer doesn't list. Verifying another boat's merge repeats that merge. If its commits are out of reach, as at sea, `verify` exits 3.

## Attempts to break it
`merge` took the false tree as it was, and listed the result. That peer then vouched for it, so `verify` passed again. A merge now takes the commits of a settled root that no station knows, and not its tree (`ResolveToMerge`).
A true root merges to itself as before. Test: `TestMergingAMadeUpRootGivesThatOfItsCommits`. That costs a round trip for a root that the peer doesn't list, and such a merge exits 3 if those commits are out of reach.

That went too far in two cases, and not far enough in one. The tests are in `internal/attack`.
- At sea, `merge` and `verify` of a settled root that a neighbour had got at a later call exited 3, as no boat has its commits. A station's voucher for that root now counts as its word, and a swap carries the voucher of each boat's head too
  (`TestANeighboursNewerRootIsMergedAndVerifiedAtSea`). That is one more item of a kind that every protocol has. A neighbour of an earlier build sends it only with commits on that root; without it they still exit 3.
- A boat's true merge of both branches of a fork could not be merged by another peer. It is now settled again, and taken if that gives the same root (`TestABoatsMergeOfBothBranchesOfAForkIsMerged`).
- `tag --share` gave a made-up root a name that can't be moved. It now exits 3 unless a station knows the root (`TestAMadeUpRootIsGivenNoSharedTag`).

A boat's merge whose base the station had collected was merged and verified as before. A tag of the peer's own on a made-up root didn't make `verify` or `merge` believe it.

## Still open
This has [since been fixed](made-up-root-is-read.md).

A query at that hash gives the false tree. It is exactly the snapshot that was asked for, and no head, merge, commit or `revert` takes it up, but its log says something else.
Refusing it can't hold together with the first promise. A true root must stay readable while any peer that holds it is up, also if that is one boat, and no station nor the root's commits are in reach.
To the reader that boat's answers are those of a forger. Refusing only what can be disproved would repeat a merge for each read of another boat's merged root, and a forger would add one commit that nobody has.
`TestKnownBugAQueryByItsHashReadsAMadeUpRoot` shows it.

Both ways were then built and run, by making `CheckOrigin` before each read of a settled root that only a boat has named.

| A read of | As it is | Refusing what is disproved | Refusing what is not proved |
|---|---|---|---|
| The test's root | False records | Refused | Refused |
| That root, with one more commit in its log, which nobody has | False records | False records, after the search for that commit | Exit 3 |
| A true root that a neighbour keeps, with the station down and no swap since | Right | Right, 8 s later | **Exit 3** |

The first stops no forger, and the second breaks the first promise with no hostile member at all. Both were taken out.

A third way refused what is not proved only while a station is in reach. The test then passed. But after an only station had gone back to a backup, a true root whose last copy was on a boat
could no longer be read by anyone else: exit 3, as its commits were gone. That breaks promises 1 and 29 just when the copy matters, and leaves a forger at sea unchecked. It was taken out too.
