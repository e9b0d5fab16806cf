# Copies that give way, and don't come twice

**Problem.** On 26 machines of one core and 200 Mbit/s, copies ran at full rate while epochs were built. In a load, stations sent 3 to 10% of their bytes
again, where the network lost 0.5%. `ss` showed why: connections [that restart BBR](transport.md#between-stations-bbr-forgets-its-rate) had windows of up to 9 MB, and were
paced at up to 1,300 Mbit/s. And each stream could run 8 MiB ahead of a receiver that had stopped reading.

Bytes below are from [the run at a fifth of the size](shortcuts.md#the-account), once for each row, on a machine so busy that its times mean nothing.

## Giving way made copies come twice
| Step | The load, MB | The calls, MB |
|---|---|---|
| At `a011bce8`, where these copies hardly lagged | 8,586 | 1,035 |
| Shortcuts, a window of 4 MiB, and stopping beside uploads too | 8,636 | 1,035 |
| Offers, in place of that window's receipts | 7,777 | 885 |
| Going slowly beside uploads; each version from its own builder, in order; bases offered like other nodes | 7,115 | 792 |

In the second row, a fifth of all frames were held already when they came, which took all that shortcuts had gained. A request waited for up to 30 s, while jobs fetched
the same segments. A segment that had split was compared only with a version from before the lag. And a later version came before the earlier, so whole chains were fetched for its bases.

We first listed a fix for each. An offer covers them all, as the receiver looks in its store at the last moment. It costs 16 bytes a node, and a round trip for copies of 256 nodes or more.

## When a station is busy
This took four tries.

| Rule | What the machines showed |
|---|---|
| Stop while any job or query is open. When overdue, 6 MB/s if large work has run in the last 100 ms | At 15 calls a minute on 26 stations, copies lagged by 58 s while the machines were idle for 45% of the time. A load took 249 s in place of 296, but its copies 69 more in place of 17 |
| The same, on 250 stations | One stage of a load's indexes had all its rows in 11 s. In nine others, nearly all jobs ended their pulls together, after 28 to 92 s: they waited for one holder. Slow machines that we sampled had no idle time for 25 s, and moved far more than their rows. We infer that copies starved the rows, and that a starved job looked idle |
| Go by whether work is **ready to run**, or rows are being pulled. Then stop, or crawl at 1 MB/s when overdue. Run freely while jobs only wait | Taken: `custody/pacing.go` has the table. In a burst of 100, with other changes, the median job of indexes had its rows after 9.6 s in place of 15. Part of that is only that a pull ends with its last block. **No load was run with it.** But queries took 12 s in the median, where 4 is usual, while copies saturated up to 160 machines |
| A large copy also waits until the station has had no part in a query for 2 s, up to 15 s after its root. In a large fleet it waits 8 s in any case | Taken, and **not measured on many machines**. A station served about 18 parcels of a second each, and between them its windows filled again |

Copies that are 130 s old give way to nothing. Without that, the sequencer of a fleet that never rests would fall ever further behind.

Those 8 s proved too short, and [a wait for a lull](from-root-to-answer.md#copies-wait-for-a-lull) took their place.

## The link's rate
Background copies leave a station at one rate. It falls by a fifth when TCP sends over 3% again, and otherwise creeps up. Rows are left alone, as a wrong guess there would hold up boats.

These are three runs each on a quiet machine, as medians and ranges, before the last rule's rates were lowered. Stations had one thread and 200 Mbit/s.
[A patch](trials/costly-bytes.patch) gave their links a queue of 50 ms and 0.5% loss, and burnt CPU for each byte: 25 ns at each end, or 12 in the second table.

| 6 calls of 150,000 edits at 10 stations | Without this entry's changes and shortcuts | With them |
|---|---|---|
| Between stations, MB | 1,326 (1,239-1,386) | 1,105 (1,087-1,108) |
| Station CPU, s | 129 (121-142) | 120 (117-121) |
| The slowest call, s | 25.2 (22.5-26.7) | 22.8 (21.1-23.2) |
| The median call, s | 16.8 (15.3-20.8) | 16.5 (15.5-17.5) |

| A load and 4 such calls at 6 stations | Without the rate | With it |
|---|---|---|
| Packets that overflowed a station's queue | 27,600 (19,100-32,900) | 10,300 (7,800-12,800) |
| The slowest call, s | 17.8 (17.7-22.4) | 18.0 (17.3-18.9) |
| The load, s | 15 (15-16) | 18 (15-21) |

**No call's time moved by more than its noise,** and the rate may slow a short load. The slowest run without the changes also lost CPU to its host.

The patch also mends the emulator, which puts a packet in its receiver's queue at the time when it leaves its sender's. A boat's upload then makes a
station's limited link seem full for seconds. Our first timings with `--station-rate` had that fault, and were thrown away.

## Not done
- The copier still finishes one batch of roots before the next, so one busy source delays the others' later copies.
- A third connection for copies would keep their losses from holding up rows. It would add 500 connections to each of 250 stations, and was not tried.
- A fleet of 250 sent 45 MB a station as it formed, although padding waits for a steady roster. There is no figure without that wait.
