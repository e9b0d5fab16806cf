# A tag of a root that another peer had merged was lost with that peer

**How it showed.** A boat ran `merge`, and a station or another boat tagged the result, which exited 0. Once the first boat had collected that root, or was switched off, reads at the tag exited 3 for ever. No `sync` called it late.

**Cause.** No station keeps a merged root. The tag's claim held the roots that it was merged from, but the tagger only ever asked others for the root itself.

**Fix.** `tag` merges such a root again on its own peer, and checks that the hash is the same (`MergeAgain` in `atlas/tags.go`). The tag then holds it as the merger's own would.
A tag that an older build made gets this at its next read, if the commits are still in reach.

**Test.** `TestATagOfAnothersMergeOutlivesThatPeer`. With real processes, a station's and a boat's tag outlived the merger's collection, and a tag of a merge on collected roots was refused as late.

**Cost.** Such a `tag` takes as long as the `merge`, and exits 3 if what that needs is out of reach.

**Not changed.** Without a tag, a query for a merge that its peer has collected exits 3, as another peer may have merged it too.

## A merge of both branches of a fork
No version stands for such a root, so its tag claimed nothing ashore. With real processes, even the merger's own tag exited 3 once the stations had collected the roots under it.
The merger now notes those roots, under `under-fork/`, and its tags claim them. `TestATagOfAMergedForkKeepsTheRootsUnderIt`. That is one new note in a folder; such a merge by an older build has none.

Another peer can't merge such a root again, as nobody tells it from what, and its tag was readable only while the merger was in reach. So `tag` now exits 3 for a root that has a fork,
if only a merger or a boat has named it (`refuseMergedFork`). `TestAnothersMergeOfAForkCannotBeTagged`, which was a known bug's test.

**Cost.** Once an atlas has a fork, a boat at sea can't tag a settled root that it knows only from a neighbour. It can in port.

## Attempts to break it
On real processes, two readers, a serving boat with a cache of 1 KB, a boat with pending commits and two stations tagged a merge. Each tag was read and verified after the merger was off, everything older was collected,
and a station had restarted. So were tags of a merge whose commits were never handed over. Two things broke.

| What broke | Cause | Fix and test |
|---|---|---|
| **A tag was lost.** A boat had collected a merge, and tagged it while another still had it. That exited 0, and once the other was off, reads exited 3 | The other's word made the root count as retained here again, though its nodes were gone. So it wasn't merged again | A merged root stays collected until it is merged again, which `tag` and `merge` now do. `TestAMergeThatWasCollectedHereIsMadeAgainForATag` |
| A boat that had tagged a merge couldn't `tag --share` it, even once the stations had settled the same root. It could before the fix | The tag lists it as merged here | `--share` asks the stations before it refuses. `TestAMergeCanBeSharedOnceTheStationsHaveSettledItToo` |

**Cost.** A merge that this peer has collected can be read only while another peer that has it is in reach, also the second time. A refused `--share` takes up to 2 s.
