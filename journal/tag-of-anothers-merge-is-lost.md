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

**Still open.** Another peer can't merge such a root again, as nobody tells it from what. Its tag is readable only while the merger is in reach and has tagged it too. No commit is lost.
Sending those roots with the name would mend that, and needs a new field in the protocol; there was no time to try it. `TestKnownBugATagOfAnothersMergeOfAForkNeedsThatPeer`.
