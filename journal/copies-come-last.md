# Copies come last, and the cut bounds their lag

**Problem.** On 100 stations of one core, offered 90 large calls a minute, two stations spent 64 to 83% of what they sent on copies, while a whole side waited for their rows.
Roots came up to 144 s apart, the lag reached 247 s, and two epochs were let go uncopied. [The bug](bugs/copies-overtake-rows.md) has the cause.
The rule behind it was wrong too: [late copies went faster](copies-under-load.md), and after 130 s they gave way to nothing. So the later a fleet was, the less of it was left for its epochs.

## What was built
| Part | Rule | Replaces |
|---|---|---|
| One queue | All that a station sends and receives of copies takes turns, a bundle at a time. Beside a large epoch's work that is 256 KB/s in all, however late they are. Beside queries it is the same until they are 30 s old. Then it is 4 MB/s, as it always is beside small calls' work, and there is no limit at two minutes or while the cut is held. Otherwise they run freely | A stop, two crawls, a wait for queries, and a time after which none held |
| Busy is an answer | A source that waits says so. A receiver's own wait doesn't count against its source | Timeouts that took either for a standstill, and then fetched by nodes |
| The valve | No large epoch is cut while two sound stations of a group lag by a minute, and lack a large one. An epoch is kept for as long as the valve would wait for it | The median station, and letting go after three minutes |
| No barriers | What one source leaves goes on to the next at once | Three or four turns a batch, each of which waited for the busiest source |
| No lulls | Copies begin a second after their root, and a batch spans 30 s of roots at most | [A wait of up to 30 s](from-root-to-answer.md#copies-wait-for-a-lull) |
| Shortcuts on disk | 4 MiB are in memory, and the rest in scratch files for five minutes | 32 MiB, for three |

## On 100 stations of one core
These are single runs, and each has other changes of the same day. So no row is one change's own gain.

| Run | Calls a minute | Roots apart, s: median; most | The longest lag, s | Let go uncopied | Busy, % |
|---|---|---|---|---|---|
| Offered 90 a minute, at `30dd7ed6` | 32 | most: 144 | 247 | 2 | 59 |
| Offered 64: the queue, the valve by lag, no lulls | 42 | 27; 84 | 124 | 0 | 62 |
| Offered 96: and [full epochs take turns with their copies](cutting-a-burst.md) | 35 | 48; 139 | 67 | 0 | 54 |

A load of 40 million records took 209 s, against 210 before, and its lag reached 120 s, against 124. The stations were busy for 70% of it both times.

**The valve by lag closes late.** Three epochs were in flight by then, and went before the copies. The cut was held until they had all been copied, which made the gap of 84 s.
[A bound of one and a half full epochs](trials/one-cut-for-each-copy.patch) was written for that, and gave way to the stricter one of the third row before it had run on real machines.
In that row a full epoch's copies took about 60 s, at 70 to 90% busy and with a tail of 15 s. Its boats also gave up and offered again, as the wait didn't count as progress.
The shortcuts' bound was removed after the second row. The barriers, and the crawl beside queries during a hold, were removed after the third.

**Checks are not the cost.** In the second row they were 4 to 7% of two stations' profiles, nearly all of it the sample on arrival, which now takes its turn in the queue.
Storing copies was 19% of an ordinary station's, and serving them 8%. Only 179 segments were fetched by their nodes.

## A wrong guess
That any work of an epoch may hold copies to a crawl, since the valve bounds their lag. It holds only large calls. Three boats that made calls of 2,000 edits without a pause kept four
stations busy for good, so [the valve never opened](bugs/middling-calls-starve-large-ones.md).

## Options
These were reasoned, and not built.

| Option | Verdict |
|---|---|
| Stop copies altogether beside an epoch | Small calls can keep a station busy for good, and no valve holds those back |
| Crawl beside any query | One boat on a slow link keeps a query open for hours. Two such stations in a group would then stop all large calls |
| The valve goes by the slowest station | One bad disk would stop the fleet |
| By two custodians of four | Then an eighth of the stations could lag without bound, and their jobs would fetch what they lack |
| A bound in epochs, and not in seconds | It is the same for long epochs, and would hold a burst's short ones |
| Leaving a source that says that it is busy | Only after 25 s without 2 MB, as before. Another custodian has no list and no shortcuts, so the copy costs several times as much |

A station that is down, benched, not ready, unable to write or back for under a minute is not waited for. If two of those are in a group, an epoch can still be let go uncopied.
So can any for which the sequencer has no room.

## Where the bytes of copies go
Throwaway counters sealed each kind apart. This is 32 stations with four copies, 800,000 records, and four waves that each edit a quarter as many.

| | MB |
|---|---|
| Segments of new rows only | 156 |
| Whole leaves of segments that the receiver had | 249 |
| Deltas of those | 197 |
| Segments without a list, which are mostly splits that left their group | 88 |
| All | 690 |

The new rows alone, twice, are about 350 MB of that, and the corrections about 130. So little is waste, and nothing was changed in what is sent.

- **Skipping versions** [was tried](checks-by-two-builders.md#logs-of-rows-or-only-the-newest-versions), and sent more.
- **The boats' column codec** would save a third of a whole leaf. At 65 ns a byte at each end that is about 220 µs for two receivers, and [coding it](station-bytes.md#what-lost) costs as much.
- **Shortcuts** were 115 to 145 bytes an edit, on both sides together, from the fourth of nine waves on. So the 32 MiB of 100 stations held about 25 million edits, which is what
  waits at a lag of two or three minutes. The oldest went first, and those are the next to be asked for. We infer that this is part of why a call moved 550 MB under overload and 380 in a burst.
  A leaf without its shortcut also differs from what its builders have listed, and so is read.
- **Three copies** would halve them. That is [the operator's choice](four-copies.md).

**No test is expected to fail for this,** as the wait for two lagging stations shows only under a real load.
