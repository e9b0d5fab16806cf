# Sailing before the commits have settled

In a burst, most of a call is the wait for the shore to settle it. `sync --no-wait` avoids the wait, but the boat then sails
without the others' work. `sync --quick` hands over, takes the station's head, and keeps its commits pending over that.

**It is not the port call.** Its root is pending, its conflicts show at the next sync, and the shore has as much to do.

## How the boat gets the root
| Option | Cost | |
|---|---|---|
| `--no-wait`, and then a second, casual call | Two more round trips, and a second hello. The log that the station sent during the upload is sent again | Not built |
| Take the head that the first notice names for prefetching | None, but it is as old as the upload is long, and has no seal | Not built |
| The same call ends with the station's head, marked `Early` | None. The log, the seal, the lease and the top nodes come by the code that sends them for any root | Chosen |

The boat skips one check, that the root holds its commits, and so claims none of them as held when it moves its head. All the rest
is what already happens to a commit that is made during a call. It refuses `Early` unless it asked for it and has heard `HandedOver`.

The station reads its head before it offers the runs. Read afterwards, a small call's root would be settled or not by chance.

## When it waits after all
- The station's head lacks part of the boat's base, or the station leaves some commits aboard. The call goes on as a plain one.
- The root has another branch of a writer with pending commits. No head can hold both, so the boat calls again, plainly.
- Nothing is left to settle. A fresh root then costs only a vote, so the station waits up to a second for one.

## Measured
`bench portcall --case quick`, once each on a busy machine, so only roughly: two boats with 100,000 edits and 100,000 results, six stations.

| | Slowest | Upload | Rest of the sync | Query | Down |
|---|---|---|---|---|---|
| `--prefetch`, a port call | 8.2 s | 3.8 s | 3.8 s | 0.3 s | 6.3 MB |
| `--quick` | 5.1 s | 3.8 s | 0.2 s | 1.0 s | 6.2 MB |

The query is slower, as it lays 100,000 pending edits over its answer. It has not been run on 250 stations.
