# Roots that only one peer had named were lost with it, even if tagged

**How it showed.** A station's `retire` exited 0, and it was switched off. Roots that its `query` or `merge` had returned then gave exit 3 on every peer, for good, although all their commits were ashore
(promises 15, 30 and 84). The same went for a boat that had tagged such a root, synced and sailed. Found by the tester of the core, in a recorded run with disk faults and churn.

**Cause.** The name of a union (a head with concurrent pending commits, or with one over a base that has moved) and the root of a `merge` are only notes on the peer that gave them out.
`retire` handed on only what the shore had settled, and a tag's claim only the settled roots under it.

**Fix.** An **alias** (`history/alias.go`) says which version such a name stands for, and has the root's chunk if it is a merge. A claim carries the aliases of its tags, so every station has them, and they go when the tag does.
`retire` gives the record keepers one for each such root that the station has named, or was given in this way. Stations answer `locate` from them, as hearsay.

- A station answers only from an alias that stands on roots which the shore has settled, and whose log is the one that the hash covers. It checks that as it answers, from its own disk.
- The asker checks a union as it does a boat's word. It makes a merge again, and compares the hash, unless a peer that has it is in reach. Only a station's answer makes it do so.
- No alias replaces another's. A member's take at most 256 KiB, and only a retired station can hand any on, to a disk that has room.
- Boats before protocol 6 send none, and are sent none. They can read a union that the stations have an alias for, but not a merge. Their tags get aliases at the first `sync` after an upgrade.

**Tests.** `TestRetireHandsOnTheUnionsAndMergesThatItHasNamed`, `TestATaggedUnionOrMergeOutlivesTheBoatThatNamedIt` and `TestStationsAnswerFromNoFalseAliasAndKeepOnlySoMany`.

**Cost.** New fields in folder 5, protocol 6 and shore 6. The first read of such a merge on a peer takes as long as the `merge` did, and needs room for it.
A retiring station leaves a note of a few hundred bytes on each record keeper for each such root, for ever, and waits for one whose disk is full.

## Two gaps

Both were found by the tester of that fix.

- **A boat that had read a tagged merge, and collected its copy, hid it.** Its word that the root was collected came before the stations' alias, so others exited 3 while it was in port.
  Now such a word is passed over if an alias can still be merged. A prefix that fits an alias and another root is refused. `TestABoatThatHasCollectedATaggedMergeDoesNotHideIt`.
- **Aliases that were handed on were never copied again**, so they went with the last of those disks while `all_copies` was true. Now they are in the sum of a station's records,
  and an inventory brings them if the sums differ. `TestAliasesThatWereHandedOnOutliveEveryDisk`.

**Cost.** Two fields of `stock`, in shore 6. Every station keeps those aliases for good, and gets them all if one differs. `all_copies` waits for that.

## Still open
[The stations now hear of merges](merge-root-needs-its-station.md). [They hear of unions too](union-needs-its-peer.md).

A merge of both branches of a fork [has an alias now](merge-of-a-fork-needs-its-peer.md). There is none for a member's tags beyond that allowance, which is over a thousand such roots.
