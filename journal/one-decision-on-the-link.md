# A command decides once whether a station answers

## The problem
Each check of a search had a short limit of its own, and passed when that ran out. The search had none, and went on to the
stations. So a slow link, or an outage of a few seconds, turned a refusal into a part with exit 0.

| Option | Verdict |
|---|---|
| Longer limits | Any limit has its link |
| Every check waits as its command does | A search in a kept area would wait out its timeout at sea, and fail |
| Ask for a station before each command | Every search at sea pays two seconds, though most need nothing |
| Check again at the end, if a station has come | Too late for a correction, and for a streamed answer |
| **Ask when a check first lacks something, and bind the rest of the command** | Chosen |

`core.AtSea` asks, once. If no station answers, every context of the command is offline from then on, so the stations answer
nothing that was not checked. A check that was left out says so, as `unchecked` or with a count of 0.

Taken alone, that would end a search with `--timeout 90s` after two seconds of outage, and cut it off from neighbours. So one that fails
at sea before it has written anything starts again, and may ask any peer. If a station is heard meanwhile, that try is void, and a
third makes every check.

## Wrong guesses
At first the second try made every check. An export that a neighbour could answer then [failed at sea](bugs/export-from-a-neighbour-fails-at-sea.md).

A connection that is taken at once, and then silent, was taken for a stopped station. A satellite link's proxy looks the same for up to
five seconds. The first fix gave more time to connections that were taken during the probe, and missed a serving boat's, which was older.
It now goes by whether a handshake is under way.

## What it costs
- In port, a check whose custodians are down fails its search, where the search alone might have been answered.
- Stations that all hang take six seconds to be given up, and not two.
- At sea, a search by event in a kept area says that it could not count splits.

Lookups that only add a remark, which is then marked as unknown, keep their short limits: an author's name, a record's conflicts under a
pending row, and the splits that a saved `revert` tells of.
