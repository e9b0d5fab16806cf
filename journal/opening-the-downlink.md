# Padding the downlink during a call

A boat's query follows its sync on the same connection, and TCP starts that download at ten packets a round trip. The link
probe suggested that 1 MB sent during the upload would save 1.0 to 1.4 s ([transport.md](transport.md)). Nothing useful can be
sent then, as the root and the query are both unknown. So the station sends zeros, in doubling steps a round trip apart, up to
twice what the boat has uploaded.

Measured on main a few minutes before `e1647fa` (the exact commit was not noted) with the limit changed, each line on two virtual machines of 8 cores (three for the fourth). Times are of the
queries with about 200,000 results, some twenty on each machine.

    portcall --records 2000000 --stations 3 --station-rtt 0 --earlier 30 --boats 5 --waves 8 --edits 30000 --rtt 300ms

| Padding, at most | Median query, s | Worst, s | Down a call, MB |
|---|---|---|---|
| none | 3.5, 3.8 | 4.5, 5.4 | 12.3 |
| **448 KiB** | 3.3, 3.4 | 4.5, 4.6 | 12.8 |
| 1,600 KiB | 3.3, 3.4 | 4.9, 4.7 | 13.1 |
| 448 KiB, with the rule below | 3.4, 3.8, 3.3 | 8.4, 15.8, 4.1 | 12.7 |
| 1,600 KiB, with the rule below | 3.8, 3.4 | 4.6, 4.1 | 13.1 |

The gain is about 0.3 s, a quarter of what we expected, for 3.5% more bytes down. It stays, because time comes before bytes,
but only just; more padding buys nothing.

The last two lines are an idea that we dropped. A link restarts BBR's start-up until two in a row find the same rate. We tried believing a
start-up as soon as it had lengthened the round trip by half, which should mean a full pipe. It gave the two slowest queries
of the whole experiment and no better median, though three of its five machines saw nothing wrong. It was never committed.
