# Limited syncs never got past a large leaf, or many shared tags

**Found by** the tests of the operator's tools, and by a new property test: for random boats, repeated syncs on capped and dropping
links must end as one sync on a good link does. Four of its first 16 seeds never ended.

| How it showed | Cause | Fix |
|---|---|---|
| After a record of 200 kB, or 1,000 with long remarks, every `sync --max-bytes 30kB` exited 3 | A leaf's recipe starts afresh, and an order of 24 leaves can come in one batch | The first leaf that is lacking is fetched by a walk, which goes on from its last byte. The orders then double from one leaf |
| So it did after 40 new shared tags | The directory's answer counted only when whole | A limited or thin link asks for eight entries at a time |
| `sync --dry-run` fetched all new shared tags, 94 kB for 100, and foretold none of it | It looked for a station by the exchange that brings them | It only compares, and weighs them by a sample of eight |

The first now takes 6 to 9 calls, and the second 2.

**Cost.** Each limited sync of a large refresh fetches one leaf whole for each kept area. A thin link has a round trip for every eight entries.

## What is left
On dropping links the property's three usual boats take at most 1.4 times the bytes of one sync. On capped links most take under twice, but a
boat whose own edits have changed every leaf of a kept segment takes up to six times. If others' changes to that segment are over the limit, it goes by
leaves, and each of those costs some 500 bytes in its order and its recipe, where the whole segment's recipe has a few bytes for it.
So the property holds capped links to the same end, and not to the bound on bytes.

| Tried, on a boat whose good sync takes 170 kB, with a limit of 20 kB | kB |
|---|---|
| As it is | 540 |
| Only the first lacking segment by leaves, and the others whole | 710 |
| Orders of at most six leaves, so that a cut loses less | 590 to 650 |
| That, with no first leaf fetched whole, which would bring the stall back | 460 to 530 |
| By leaves only after a second cut | 570 to 640 |

A recipe that goes on from its last page would mend it. That needs a new message, and the builder's stack on the boat's disk.

**Tests.** `TestRepeatedSyncsEndAsOneGoodSync`, which takes `-link-seeds`, `TestLimitedSyncsGetPastLeavesThatAreOverTheLimit`,
`TestLimitedSyncsBringManySharedTags`, `TestDryRun_WeighsSharedTagsWithoutFetchingThem`, `TestKnownBugSmallLimitsCanCostOverTwiceTheBytes`.
