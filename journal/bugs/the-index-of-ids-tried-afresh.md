# The index of ids, tried afresh

Someone who wrote none of [the index](../history-by-index.md) looked for a `history` that is short and exits 0, and found none.

## What was tried
Six stations and four boats ran as processes, with a retention of 4 s and a timeout of 8 s. Three boats put, patched and deleted without rest,
one of them often with `--root`. Stations and the fourth boat were asked for histories, each after a fresh `sync`.
An answer had to list every edit that had settled before, once, and none that was never made. Edits were told by their commits' messages. Their order and values were not checked.

Every 4 to 12 s, one or two stations were killed and restarted, or one was paused for 8 s, emptied, added or retired. Or all collected, or the scratch files of two were cut in half.

| Atlas at the start | Commits made | Whole answers | Wrong | Others |
|---|---|---|---|---|
| 300,000 edits | 11,868 | 513 | 0 | 4 exits 1, as the asked station was killed |
| 5.2 million, too many to search without the index. 86 questions were at older, tagged roots | 12,948 | 287 | 0 | 2 such exits 1, and one exit 3 |
| 5.2 million, at rest: one station paused before or during the question, or up to five down | | 46 | 0 | 2 exits 3 with one station left, and 2 with one paused |

Imports, reverts, forks, partitions and full disks were not tried. The help of `history` still described the limit from before the index, and was rewritten.

## A root that did not resolve at sea
The oracle's seeds 91070 and 92046 failed in some replays. In each, a boat put a record with `--root` on another member's commit.
A trace of 32 replays showed the same three facts in all 17 that failed, and in no other:

- The boat did not have that commit, and so asked the station for it.
- The boat had collected the settled root under it.
- The station still retained that root. This and the last fact depend on when each had dated the root.

A boat takes a collected root back when it learns that another peer retains it. It did so when it resolved a root that it knew, or read one, but not
when another peer had located it. A put reads nothing, so the mark stayed, and at sea nobody could lift it. `Resolve` takes the root back in that case too.
The records under the commit still have to be aboard to be read at sea. `TestACommitOverARootThatOnlyTheBoatCollectedResolvesAtSea` holds this, and 48 replays of 48 passed.

Two drafts of that test did not show the bug. One used a patch, which reads. In the other the commit was the head, which always resolves.

## Still open
- A boat doesn't watch for silence once its station has taken a question about commits. With a timeout of 8 s, a pause in mid-question twice gave
  "could not ask a station for the commits in time". With 40 s all 12 answers were whole, the slowest after 13 s. A pause of a station also once made a history `truncated`
  after 7 s. That was not traced, but the station has only half of the boat's timeout in which to find a stand-in.
  `TestKnownBugABoatsHistoryWaitsForAStationThatFallsSilent` has a handler that says nothing in the place of the pause.
- At rest, and with the index made, some histories took 2 s where most took 0.2. That is the length of the trail's wait at a collected parent, but it was not traced.
