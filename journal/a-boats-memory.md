# A boat's memory in a port call

## The problem
In a burst, a boat's peak rose from 394 to 410 MiB at `d3ab02e9` to 505 to 515 at `6fd92925`, and nobody knew why.

## The cause
**It was not the call's.** A cold query peaks at 130 MiB. The benchmark's boats call seconds after they have committed 200,000 edits,
before an idle peer gives its garbage back, and so start with the commit's peak. `GODEBUG=gctrace=1` showed what was in use
during that commit: 74 to 86 MiB at the most before, and 92 now. In heap profiles, what is new is the arenas and copies of the
edit blocks' coder. `GOGC=400` makes five times as much of that.

The multiplier buys a boat next to nothing: what is in use is mostly sorted rows, which have no pointers to scan.

## Options
Each boat had one core. For the first three rows, three boats shared that core, so that a busy machine slowed them alike.

| | A commit of 200,000 edits: peak, MiB | Its CPU, s | A query of 335,000: the peer's peak, MiB | Its CPU, s |
|---|---|---|---|---|
| `GOGC=400`, as before | 473, 488, 513 | 2.85, 3.00, 3.47 | 130 to 133 | 1.41, 1.48, 1.59 |
| **200** | 322, 329, 328 | 2.80, 2.96, 3.45 | 100 to 103 | 1.41, 1.49, 1.64 |
| 100 | 234, 247, 244 | 2.87, 2.98, 3.44 | 84 to 85 | 1.47, 1.54, 1.72 |
| At most 96 MiB of garbage for memory without pointers, set after each collection | 335, 287, **491** | | | |

A serving boat or reader now has 200. In four later rounds of the query, that cost 0 to 2% more CPU than 400. Stations and
commands keep 400. In one port call at four stations, the boat's peak was 350 MiB.

**The last row** ([patch](trials/paced-collector.patch)) learns of a collection from a cleanup, which runs only once its span is swept. On one busy
core that can be late, and we suppose that this is why one run of three gained nothing. The constant does as well with no mechanism.

Shrinking the coder's arenas would have won back only the rise, and cost the stations CPU.
