# "Safe" is proved when it is asked

An operator destroys a copy on three words: `all_copies`, `verify --all-copies` and `retire`. A collection does so on a fourth. Each rested on something that
had been true: [a ping](bugs/stale-all-copies.md), [the store's index](bugs/retire-trusts-unread-commits.md), [an open file](bugs/deleted-pack-passes-every-check.md)
or [a source's word](bugs/unchecked-copies-count.md). The first three lost settled commits. Now such knowledge can only say no. Yes takes evidence from after the question.

## `all_copies`
If the pings say yes, `status` calls the roll. Each station looks for its packs, finishes checking its new copies, and answers as in a ping.

| Option | Verdict |
|---|---|
| Use the broken `follow` stream, or ping at once on starting | Shortens the window, and leaves one. A paused station breaks no stream |
| Every asker asks every station | In a large fleet only the sequencer keeps in touch with all |
| Askers join the roll call that is under way | Its answers may be older than their questions |
| One roll call at a time | A silent station would make each wait for the last |
| **Askers share the next one, which begins 2 ms a station after the last began. A large fleet's sequencer calls it for all** | Chosen. No station sends over 500 questions a second |

An asker waits a second, beyond those gaps and what the last good roll call took. So a slow link makes the first answer false, and not all of them.
With one station paused, each `status` took 1.04 s until the pings found that out. Now nobody waits while an earlier roll call is overdue. A busy fleet pays nothing, as its pings already say no.

A run in an inbox counts as copied for 15 s after its custodians said so, unless one has restarted. In a large fleet its holder might not hear of that, so the question has the sum of all stations' lives.

`log`, `history`, `diff` and `conflicts` took a status to learn whether the head is stale. They would each have cost a roll call, so they take `OwnStatus`.

`all_copies` doesn't read old copies again. That takes as long as a scrub, and open pages ask every few seconds.

## `retire`, `verify --all-copies` and collections
They ask the cheap question first, by marks and index. When all say yes, `vouch` has the same stations read the copies. One that finds damage fetches that part again,
which the asker still has.

| Option | Verdict |
|---|---|
| Remember what was read since the start, as was done for segments | A station runs for months |
| Remember when each thing was read, and send the question's age | State on every station for each run and segment, and a collection would still have to ask until all is read |
| Read in every pass of `retire` | While one custodian fetches, the others read the same twice a second |
| Have every station scrub | Reads the whole fleet's disks for one station's share |
| **One stream, with signs of progress and no memory on the reading side** | Chosen. `retire` remembers what was read for it, until it exits |

Reading renews a command's timeout, until three tries have failed. If it took over 5 s, `retire` makes one more pass for what has come meanwhile.
A proof is void if the roster has changed before its last answer. A part of a segment is only a cache, and goes on two custodians' word as before.

A read may be served from the system's page cache, so a sector that went bad under a cached page is found only later.

## A station that is lost
`retire PEER` can save nothing by waiting, so it retires first. A station then looks for the head's segments and commits, by the others' notes, and `retire` lists what none has.

## Costs
Three runs of each build in turn, as separate processes on one machine of 32 cores, whose load was about 50. A time includes starting the command.
That of `status` is the median of 30 in a row, so it includes the gap between roll calls. All 180 of the new build said true.

| | 4 stations, 200,000 records: before | after | 27 stations, 20,000 records: before | after |
|---|---|---|---|---|
| `status`, ms | 22, 21, 25 | 24, 28, 27 | 25, 26, 30 | 55, 55, 55 |
| From `sync` to `all_copies` on all, s | 3.3, 2.4, 2.7 | 3.1, 2.2, 3.4 | 18.2, 17.3, 18.4 | 17.9, 16.9, 17.8 |
| `verify --all-copies`, s | 0.26, 0.32, 0.27 | 0.28, 0.21, 0.34 | 0.33, 0.35, 0.35 | 0.32, 0.35, 0.35 |
| `retire`, s | 1.93, 1.43, 1.84 | 1.72, 1.66, 1.84 | 1.18, 1.20, 1.19 | 1.18, 1.16, 1.19 |
| `retire PEER`, s | 0.04, 0.04, 0.04 | 0.05, 0.04, 0.04 | 0.08, 0.05, 0.08 | 0.08, 0.07, 0.07 |

These stores fit in the page cache, and the links have no delay. On real ones `status` takes one more round trip, or two in a large fleet, and `retire` and `verify` the time
to read a share of the commits from disk. That was not measured. A commit's path has not changed.
