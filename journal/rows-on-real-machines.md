# What the exchange of rows costs on real machines

## The problem
[In the load on 250 machines](two-sides-on-250.md#the-load-work-is-redone-because-stations-are-busy), jobs pulled rows for 21 to 30 s and built for 3. We took that to mean that the exchange bounds
an epoch, and looked for round trips, requests and bytes to cut. **None was found that would gain over a second or two, and nothing was changed.**

A job builds while it pulls, and its log counts as building only what is left after the last row. So a long pull says that some core was full, and not what filled it.

## The counts
These are of one epoch of 40 calls on 100 one-core stations, with [the usual links](../docs/scale.md). A station has as many rows there as in a burst of 100 calls on 250, but fewer segments.
Each machine's processor and interface were read every second.

| For the median job | Documents | Indexes |
|---|---|---|
| Rows pulled | 166,000 | 542,000 |
| Round trips before its first row, from the order | 1 | 1 |
| Requests for rows | One to each holder: at most 40 | One to each station of its side: 46 |
| Bytes of a row, on the interface | About 85 | About 80 |
| It has all its rows, s | 5.0 | 12.4 |
| It ends; nine in ten have; the last does, s | 7.3; 9.2; 11.7 | 16.7; 20.0; 29.9 |

| The mean station, in the indexes | User, % | Kernel and host, % | Idle, % | In and out, MB/s | Packets a second |
|---|---|---|---|---|---|
| The first 9 s | 27 | 59 | 12 | 8.9 | 7,700 |
| The next 9 s | 45 | 20 | 32 | 0.8 | 700 |
| The last 12 s | 6 | 6 | 87 | 0.0 | 40 |

- **Round trips and requests are not the cost.** Cores are full while rows move, and the mean packet has 1,150 bytes, acknowledgements included.
- **A byte costs about 55 ns at each end,** so a row costs 9 µs to move, and a station 5 s in this stage. Half of a row is random digits. [Stronger codecs](station-bytes.md#what-lost) cost about what they save.
- **The last four stations were busy throughout.** They waited for nobody, so no order of sending would have ended the stage sooner. The last was the partner, which was not yet spared.

`7666d2a8` pulls and serves in the same way. Its stations had half the rows each, as it made a root once, and twice the sources. That doubling is what two sides cost here.

Two earlier bursts and a load on that fleet showed larger losses outside the exchange: the partner's share, uneven shares, a rebase that fetched whole segments, and copies that
came from one side only. Those were half of all bytes, and the median station served 7 MB of them where the busiest served 500.

## What was tried
**Fewer documents for a station that holds several calls.** In two epochs, the jobs of stations that sent over 22 MB took 7.9 and 9.4 s in the median, and the others 6.3 to 7.5.
[The patch](trials/sending-in-documents.patch) counts against a share what its station must send beyond the usual holder. In `make capacity`, over five seeds, that stage took 17.0 s in place of 17.2, and the slowest call 89.1 in place of 89.3.
It was not run on real machines, where it might gain up to 2 s. [Counting all of the sending](the-critical-path.md) had gained nothing either.

## Not built
The gains are estimates.

- **Sending before receiving.** A slow station takes in 8 MB/s at first and sends 2, so its own rows leave last. A puller could hold back all but first blocks until it has served its own. That helps only
  builders that are idle meanwhile, and they were seldom the last. 1 s.
- **The older epoch first,** where its indexes share a core with the next one's documents. The first root would come 2 to 3 s sooner, and the second no sooner.
- **[Fewer acknowledgements](packets-of-a-stage.md).** They are a quarter of the packets. Under 1 s.
- **Shorter orders.** A manifest has 50 bytes for each source, which is 0.8 MB from a lead among 250. Among 1,000, `BenchmarkALargeEpoch` gives 23 MB of orders, or about 2 s. [A trial](packets-of-a-stage.md#the-sequencer-between-the-stages) would halve the manifests.
