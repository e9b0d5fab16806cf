# Records that outgrow memory

## Problem
An edit is at most 1 MiB, but concurrent values and added fields pile up without limit. A builder gave up at 60 MiB of state
or 256 MiB of edits, so the 61st boat to put its own large value to one id was handed over and then waited for ever. No
commit is at fault by itself, and a station can't know what another has taken.

## Options
Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Refuse at hand-over | Two sides of a split can each accept 50 MiB, and must then merge |
| Keep the greatest values, and only the dots of the others | A later commit can replace the greatest and not the others, which must then come back. Otherwise the root depends on order |
| Read those back from their commits | Each may lie in a run of 200,000 edits, and a boat would fetch hundreds of runs |
| Large values in chunks of their own | An edit can be 100,000 small fields, so the state is still unbounded. Collection, shipping and walks would all have to follow a new kind of reference |
| **Shares in a range of the tree** | Chosen. They are ordinary entries, so custody, collection and fetching need no change |

## How it works
The merge rule treats each commit's **share** of a record on its own, so it can stream. Above 4 MiB the shares go to their
own range, and documents and indexes hold a summary: the shown fields, and a digest that makes a diff notice any change
([format](../docs/format.md#crowded-records)). Whether a record is crowded depends only on its state.

`settle.Crowd` is the second way to a state. It is also taken when a batch has over 16 MiB of edits for one record, or would
copy that much state, since applying a long series of patches one by one takes quadratic time.
`TestWorkingOnSharesAgreesWithWorkingOnStates` holds the two ways against each other.

Concurrent patches of different fields can make what is *shown* unbounded too. A summary shows 16 MiB, in order of name and so
Darwin Core terms first; `conflicts` lists the rest. One writer can't get there by patching, as `commit` refuses a patch that
grows a record beyond 1 MiB.

## Measured
At the commit that added this file, on loopback and a busy machine: three stations, and 300 boats that each put 1 MB of
noise to one id and then sync, 100 at a time. `go test ./test/e2e/undo -run Crowded -crowd 300` is a like case in one process.

| | Time | Peak memory |
|---|---|---|
| All 300 syncs, each exit 0 | 14 s | 567-603 MiB a station |
| A boat's query, which shows one value | 0.07 s | 41 MiB |
| Its `conflicts`, which fetches and lists all 300 | 47 s | 519 MiB |
| `resolve`, and the sync that makes the record small again | 2.2 s and 1.4 s | 380 MiB |

## What it costs
Each round that edits a crowded record reads all its shares. A boat must fetch them to patch or resolve it, though not to
put it anew or to query it. The HTTP API holds each line of `conflicts` whole.
