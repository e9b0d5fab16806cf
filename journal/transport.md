# Transport: HTTP/2 from the standard library, and what had to go around it

A port call is an upload, a wait and a download, over a link that has just come up. The prototypes had already chosen
HTTP/2 over TLS with BBR (20 MB at 1% loss: 5.4 s, against 163 s with Cubic and 129 s with QUIC; prototype figures).
This entry is about what remained between that choice and the link's rate.

Link figures come from `tools/linkprobe`, with the boat in a network namespace behind a packet-level emulator:
50/10 Mbit/s, a drop-tail queue of one round trip, loss in both directions.

    linkprobe -listen HOST:7400 > token &
    ip netns exec boat linkprobe -peer HOST:7400 -token $(cat token) [-warm BYTES] [-pause TIME]

## Where it stands
Seconds; with loss, the median of 6 runs at 150 ms and of 40 at 300 ms. The rows without loss are single runs from
before the start-up check described below.

| Round trip, loss | First call | Next call | 10 MB up | 15 MB down | 15 MB down again |
|---|---|---|---|---|---|
| Payload at link rate, and one round trip (150 / 300 ms) | | | 8.4 / 8.6 | 2.6 / 2.8 | 2.6 / 2.8 |
| 150 ms, none | 0.46 | 0.15 | 8.8 | 3.2 | 2.65 |
| 150 ms, 0.5% | 0.46 | 0.15 | 9.0 | 3.7 | 2.8 |
| 300 ms, none | 0.91 | 0.30 | 9.7 | 4.1 | 3.0 |
| 300 ms, 0.5% | 0.91 | 0.30 | 10.5 | 5.4 | 3.4 |

What is left is mostly TCP's start-up, which a program can't skip but can move: **1 MB downloaded during the upload
takes the later download from 5.4 s to 4.0 s** at 300 ms (20 runs), and from 4.0 s to 3.0 s at 150 ms (5 runs each).
The link doesn't send filler for that, as boats may pay by the byte. Anything that a sync can fetch early is worth more than its size.

At 1 Mbit/s, 600 ms and 1% loss, 1 MB takes 10 s each way and the connection is kept. At 200 Mbit/s and 300 ms one
connection reached 135-150 Mbit/s. `ss` showed it waiting for the send buffer, at the 8 MiB that the machine's
`net.core.wmem_max` allowed, and not for our windows.

## BBR can end its start-up ten times too low
Now and then a 5 s download took 11 to 16 s. In most of those, `ss -ti` showed BBR cruising at 3-8 Mbit/s: a few losses had
made three round trips look like a full pipe, and from there it gains a quarter every eight round trips. That is
exactly a p99. Switching a socket to Reno and back restarts BBR from its present window, so on boats' links we
do that after any start-up that didn't overflow a queue, until a restart finds no more. Downloads at 300 ms, side by side:

| Case | Runs each | Median before, after | Worst three before | Worst three after |
|---|---|---|---|---|
| 2% loss | 24 | 6.4, 6.6 | 9.2, 11.4, 20.2 | 7.4, 8.0, 9.1 |
| 0.5% loss, after 3 MB beside the upload | 24 | 3.6, 3.6 | 4.4, 9.0, 10.9 | 4.1, 5.4, 6.4 |
| 0.5% loss | 40 | 5.3, 5.4 | 6.2, 6.3, 6.5 | 6.8, 7.0, 7.5 |

The last row caught no early end and shows the price. An earlier batch of that case had one of 15.1 s in 12 runs; how
often it happens varied much between batches, and we don't know why. Links between stations are left alone, as
we have not measured many of them restarting into one bottleneck.

A wrong guess: that the receive buffer grew too slowly under loss. Median downloads of 7 runs were 5.45 s as it was,
5.58 s with a fixed `SO_RCVBUF` of 4 MiB, and 5.28 s with the buffer grown early through `SO_RCVLOWAT`. We set neither.

## Between stations, BBR forgets its rate
In a burst on 26 stations, one stage in three ended 2 to 4 s late, because of one pull. One such pull had 62 kB, was written in 65 ms and arrived after 4.3 s.
We guessed at retransmission timeouts, but `ss` showed connections paced at 0.1 Mbit/s that had carried 50 a minute before.
BBR keeps its best rate for ten round trips. Pings count as round trips, so the first small sample of the next burst replaces the rate.
The check that restarts a slow connection ran only while the process was writing, and these writers were blocked or had finished.

In its start-up BBR lowers neither rate nor window. So each connection between stations now begins a start-up when a burst has drained, and again when the next begins.
Two fleets ran three bursts side by side. The times are those of a pull, less what both ends spent computing.

| | Pulls | Median | p99 | p99.9 | Slowest | Over 2 s | Survey calls, median and slowest |
|---|---|---|---|---|---|---|---|
| Before | 6,499 | 0.29 s | 1.7 s | 4.8 s | 7.2 s | 45 | 33.7 s, 45.1 s |
| After | 6,519 | 0.27 s | 1.4 s | 1.8 s | 2.2 s | 3 | 29.9 s, 42.3 s |

The price is that each burst opens with a large window, which a shallow queue may drop. We did not measure that on such a link.

## Small requests beside bulk data
Without `TCP_NOTSENT_LOWAT`, a small call took 6.6 s beside an upload and 1.9 s beside a download (150 ms, 0.5% loss).
With it, both take about 0.3 s. A fixed limit can't suit both 1 Mbit/s and a busy station on a fast link, so it is a
fifth of what was sent in the last 250 ms. We first used TCP's pacing rate, but behind a proxy that is the first hop's.

Go's HTTP/2 client takes its write lock to answer a PING or to open a window, so a full socket stopped it *reading*:
in the slow-upload test an answer sent after 6.5 s was seen after 32 s. Request bodies now wait for room before they
reach HTTP/2, and it is seen after 7 s.

## Noticing dead peers
| Option | Why not |
|---|---|
| `HTTP2Config.SendPingTimeout` | Pings idle connections too, a thousand a second at a station; and gives up on a late answer while data is flowing |
| `TCP_USER_TIMEOUT`, keep-alives | The kernel of a paused process goes on answering |
| A ping method | Only the dialler could ask |
| **Our own PING frames, between net/http's** | Chosen: following frame lengths takes 30 lines |

A cut, in one direction or both, is noticed by both stations in 4.5-4.8 s. A boat gives up a station stopped with
SIGSTOP in 10.4 s.

## Coming back into range
Pinging a quiet connection before use costs a round trip when it is alive; trusting it costs 10 s when it isn't. We
use it, ping, race a dial, and send again what went into a dead one. The price is that methods must be idempotent,
which settling needs anyway. At 300 ms, the first call after a cut of 12 s took 0.30 s. A dial begun 7.5 s before
the link came back finished its call 1.0 s after it did, against 0.91 s for a clean start.

## Cost
`go test -run xx -bench 'Call|Bulk' -cpu 1 ./internal/link`, both ends on one core of a shared machine:

| | |
|---|---|
| A small call | 99 µs, 104 bytes |
| A new node, a handshake and a call | 2.2 ms, 990 bytes each way |
| Bulk over loopback; to oneself | 400-450 MB/s; 1,000-1,250 MB/s |
| A station's 996 connections in a full mesh of 250, after use (`-bench Mesh -benchtime 1x`) | 68 MiB |
| An attending boat, both ends (`-bench IdleBoat -benchtime 20x`) | 0.35 MiB |

Frames are 16 KiB and not the prototype's 256 KiB, because each connection keeps buffers of that size; larger ones were
not measured. net/http's windows are fixed, so a stream whose handler doesn't read can hold 8 MiB, and nothing
bounds the sum over all callers.

hashicorp/mdns answers queries, but its client can't start without a default route, which a LAN at sea may lack. The query is our own.
