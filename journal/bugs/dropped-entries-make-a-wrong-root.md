# A station that dropped entries as it built published a wrong root

**How it showed.** One of four stations was a build that lost one index entry in eight [after the sums were taken](../promise-checker.md#the-formats-and-a-station-that-builds-wrongly).
The sums agreed, every `sync` exited 0, and queries by those indexes were short.

**Cause.** The sums are of what is handed to the tree's builder. Nothing looked at what came out.

**Fix.** After it has built a segment, a peer checks that it has as many entries as the old segments had in its span, plus those that the edits added, less those that they removed (`settle/tally.go`).
Inner nodes have the counts, and every reader checks them against the leaves. A job that fails this is done again elsewhere. The sequencer passes that station over, and `status` names it.

**Tests.** `TestASegmentThatHasDroppedEntriesIsRefused` in `internal/settle`, and `TestAStationThatFindsItsOwnSegmentWrongIsPassedOver` in `internal/station/sequencer`.
With real processes and the same broken build, a boat made five calls of 3 to 20,000 edits:

| The faulty station | Before | After |
|---|---|---|
| The sequencer of four | All five roots failed `verify --commits` | All were right, and no call took over 0.5 s |
| Another of four | Not run again | The same |
| The only one | Not run again | No wrong root. Calls exit 3, and name the station and the segment |

**Cost.** Where a segment splits, the nodes above that place are read twice. No message has changed; a sequencer of an older build does the job again without passing the station over.

## What is left
An entry that is altered, or left as it was, keeps the count. A check for that was built: it compared each new segment with its old ones, as read back from the store, and the sum of the
differences with that of the edits. It was taken out, as every station would pay for it in every epoch. For 200,000 edits on 500,000 records, on one station, in three runs each:

| CPU seconds of `sync` | Without | With |
|---|---|---|
| Survey records | 5.2 to 6.1 | 8.4 to 9.0 |
| Scattered records | 8.5 to 8.9 | 15.2 to 16.3 |

It would also be the faulty machine's own word, and would miss the same fault a step earlier, in the merge rule. Only a second station that builds the same segment would show those, as for
[a hostile one](what-a-hostile-station-can-send.md#still-open-false-rows), with which this is listed. `verify --since` notices.
Since then, [a second station does](../second-opinions.md).

## Attempts to break it
Could an honest station be called wrong? Two fleets of four real processes, with segments of 16 and 64 entries, settled 60 calls each, two at a time. Those had up to 900 puts that moved index entries, and deletes of up to all records,
so segments split and joined throughout. Five times in each a station's disk was emptied as a call returned, and three times the root was recomputed. No count failed, no station was passed over, and `verify --commits` passed. The test fails without the check.
