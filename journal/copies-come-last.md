# Copies come last, and the cut bounds their lag

**Problem.** On 100 stations of one core, offered 90 large calls a minute, two stations spent 64 to 83% of what they sent on copies, while a whole side waited for their rows.
Roots came up to 144 s apart, the lag reached 247 s, and two epochs were let go uncopied. [The bug](bugs/copies-overtake-rows.md) has the cause.
The rule behind it was wrong too: [late copies went faster](copies-under-load.md), and after 130 s they gave way to nothing. So the later a fleet was, the less of it was left for its epochs.

## What was built
| Part | Rule | Replaces |
|---|---|---|
| One queue | All that a station sends and receives of copies takes turns, a bundle at a time. Beside an epoch's work that is 256 KB/s in all, however late they are. Beside queries it is the same, and 4 MB/s once they are 30 s old. Otherwise they run freely | A stop, two crawls, a wait for queries, and a time after which none held |
| Busy is an answer | A source that waits says so. A receiver's own wait doesn't count against its source | Timeouts that took either for a standstill, and then fetched by nodes |
| The valve | No large epoch is cut while two sound stations of a group lag by a minute. An epoch is kept for as long as the valve would wait for it | The median station, and letting go after three minutes |
| No lulls | Copies begin a second after their root, and a batch spans 30 s of roots at most | [A wait of up to 30 s](from-root-to-answer.md#copies-wait-for-a-lull) |
| Shortcuts on disk | 4 MiB are in memory, and the rest in scratch files for five minutes | 32 MiB, for three |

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

