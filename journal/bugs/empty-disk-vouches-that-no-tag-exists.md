# An empty disk let a tagged root be collected

Covers `empty-disk-vouches-that-no-tag-exists` and `tagged-root-collected-after-empty-disk`.

**How it showed.** Three of five witnesses saved a claim. One of them came back empty while the other two were down, and made up the majority that let the root expire.

**Cause.** A claim is safe because its majority and a collection's share a witness. Neither asked whether that witness still had what it had saved.

**Fix.** Each answer says whether its station had caught up before it read its records. These are all the places where `custody` counts stations:

| Decision | Needs |
|---|---|
| A claim is accepted | Most witnesses, each caught up, the one that took it like any other |
| A collection, and `retire` | The same, under the merged rosters. Or the records of every station of the fleet, which leaves nothing to catch up on, if one of them has caught up and so vouches for the roster |
| `all_copies` | The records of every record keeper, each caught up |
| A root with a gap is given up | This station has caught up and knows of no tag, and most other witnesses say that they have collected it |
| A repair pass goes on | Most witnesses answer. It only fetches, so they need not have caught up |

**Test.** `TestAnEmptyDiskCountsNeitherForACollectionNorForAClaim`.

**Cost.** Nothing is collected, and no tag is accepted, while most witnesses are down or catching up. The answers to `stock` and `claims` have a new field.

## Attempts to break it

The test fails without either guard, that of a collection or that of a claim. The rule that all stations' records are enough was read for a way to miss an accepted claim, and none was found that leaves a disk with the claim.
