# A commit on the merge of a fork hid pending commits

**Reproduction:** `commit-on-merged-fork-hides-pending-commits`.

**How it showed.** After `commit --root` on a boat's own merge of two branches, `status` showed nothing pending, and `sync --no-wait` said
"handed over" of commits that it had not sent.

**Cause.** Such a merge was listed like a root that the shore had settled, so it became the head's base. A station took a call's bases to be ashore.

**Fix.** The merge is listed as hearsay, and `vouchBase` lets it become a base only on a station's word. A boat also asks for that word before any listed
root takes its pending commits, which covers merges that earlier builds listed. A station says `HandedOver` only once it knows the call's bases
to be ashore (`station/bases.go`), so a folder that has such a base already waits until its commits are fetched and settled. A collection now keeps the merge's trees.

**Tests.** `TestACommitOnTheMergeOfAForkWaitsUntilThatIsSettled` in `internal/atlas`. The station's side is in
`TestABoatIsToldHowToSaveItsEditsOnceItsBaseIsLostAshore` in `internal/attack`.

**Cost.** Such a commit exits 3 until the boat has synced. `--no-wait` at a station that is behind the boat waits until that station has the boat's root.
