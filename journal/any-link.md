# A boat gets through on any link

## The problem
Tried as a crew would, the two satellite links failed outright.

- On a link that drops every 150 kB, an import of 20,000 records was never handed over. Its one block has 410 kB, and each try
  began it again. One large record stopped `keep` in the same way.
- At 2.4 kbit/s and 1.8 s, `sync` spent 28 kB and never connected.
- A sync reported 12 kB while its link carried 26.
- net/http refuses requests after 2^30 without ending the connection, which then stayed in the pool.

Figures for Iridium below are single runs behind `fleet slowlink -rtt 1.8s -down 0.0024 -up 0.0024`, without loss. Bytes are
all that was offered to the link, both ways, until 7 s after the command. They hardly vary.

## Going on from the last byte
| Option | Verdict |
|---|---|
| Smaller blocks and leaves | No. A leaf holds its records whole, and its bytes decide roots |
| Each method resumes by itself | Not alone. A list of 300 runs, a roster of 250 stations, a patch of the log and a walk's request are each over 20 kB. And a batch is coded with what the earlier ones taught, so a new request gets other bytes |
| Replay: keep an answer's bytes, ask the same again, and have the sender skip them | No. Both ends redo all that came before at each break, so 10 MB in pieces of 20 kB is coded 250 times over. Batches are also cut by timers |
| QUIC's migration | No. It was 24 times slower at 1% loss ([transport](transport.md)), and doesn't outlast a restart either |
| **A byte stream that outlives its sockets, under HTTP/2** | Chosen for broken connections. It covers every method, both ways, and none knows of it |
| **Saved starts, shown by length and hash** | Chosen for what that can't do: restarts and other stations. Only uploads' chunks and walks' frames need it |

We looked for one mechanism, and have two. The first, the **tether**, alone passes both reproductions. The second alone
would pass them too, but not a call with many runs.

**A good link has no tether.** With one, a station can't tell a boat that was killed from a link that dropped, and keeps its
handlers for up to a minute. A boat takes a round trip more to find that its station is dead. So a connection gets one only if its
handshake was slow, or a transfer was cut in the last ten minutes, and waits long only once the link has shown that it comes back.
The price is the first break: that loses what had arrived of a batch or a recipe, which is at most what the link carried.

A wrong first rule was that any broken connection with a stream open counts. But a boat that sails sends its next request into a
dead connection, so every port call would have had a tether. Something must have come since the streams began.

**Three layers hold back what is not whole,** and we found them one by one. TLS passes on whole records of up to 16 KiB, so a tether
writes records of 1 KiB, which grow with what the socket has carried. That costs 2.3% in framing and loses half a record
at each break; by arithmetic the sum is least near that size for a link of 20 kB. HTTP/2 passes on whole frames, which only showed
after restarts. And a batch is decoded whole, so after an early break a walk asks for batches of a sixteenth of what has gone before.

| 300 kB, with both peers restarted every 40 kB | Upload | A large record | Many records |
|---|---|---|---|
| Saved starts alone | +35% | +23% | +41% |
| With small frames | +11% | +6% | +19% |
| With an empty start as the sign of a break, and small frames on a boat's first uplink | +10% | +6% | +12% |

Those leave out 700 bytes a connection for its handshake. A restart of a walk costs about 4 kB, as its model learns again.
With a cut every 20 kB and no restart, a connection of 20,224 bytes brought 18,432 new ones: 410 were its handshake, 430 framing, and
950 a broken record, which is the worst case for those.

**Nothing is trusted or flushed.** The sender compares a start's hash with its own bytes, and the receiver checks the whole. A start is
first saved after a second, so a block on a good link is never written twice, or relayed twice.

Not done: a recipe and a swap start their segment or chunk again after a restart. A plain relay doesn't flush chunks of under
64 KiB, so those may be sent again at another station.

## Waits follow the link
The measure is the handshake's first flight, there and back, which we call the **lag**. A SYN's round trip would miss a thin link, and a
proxy that answers by itself, as on many VSAT links. It counts if the SYN took half a second, or the flight a whole one; otherwise
nothing changes. Half a second for both was the first rule, but at 300 ms a lost packet or a busy core passes that. They can pass a second too, so the
next round trip is a second opinion. The lag is remembered in the folder.

| One record, from a boat that last called in harbour | 1 station, `--no-wait` | 1 station | 3 stations, `--no-wait` | 3 stations |
|---|---|---|---|---|
| Dials timed by progress, resumed sessions, pings scaled by the lag | 6.2 kB, 16 s | | 11.6 kB, 18 s | |
| Frames gathered for a sixteenth of the lag; first packets of 600 bytes; no attending, no result for a boat that leaves, no second handshake | 4.5 kB, 15 s | 5.1 kB, 17 s | 6.0 kB, 16 s | 6.8 kB, 19 s |
| Other dials end at the first slow answer | | | 5.4 kB, 16 s | 6.3 kB, 19 s |
| No proof of the join with a resumed session | 3.8 kB, 14 s | 4.3 kB, 16 s | 4.6 kB, 14 s | 5.5 kB, 17 s |

The middle row's changes were made together, from one trace of the packets, and were not timed alone. In that trace:

- **Packets cost more than data.** Eight small writes took 416 bytes of headers, and as much in acknowledgements.
- **TCP sent a packet twice with no loss.** It had timed only empty packets, at 2.2 s, and one of 1,100 bytes takes 5.5 s.
- **Each station that is dialled in vain costs 550 to 830 bytes,** as both kernels repeat their SYN every second until 1.8 s have passed.

Until a SYN is answered, a thin link looks like a dead station, so the first call on one dials several. With 14 stations it took 14.2 kB and 29 s. We
first kept the waves, for the sake of good links. But the first wave is in three different sites, so no lost site silences it. The later waves now wait
until 2.4 s, except for stations that the boat has reached by name. That gives 6.1 kB and 17 s, or 5.1 kB with `--no-wait`. From the second call on, a boat dials
one station, and takes 4.6 to 4.8 kB.

**SYNs alone jammed the link.** The case `iridium,one,outage` never connected, in two minutes after the link came back. A boat began a connect every 350 ms
for each station, the kernel repeated each, and each lived 3 s: five times what the link carries, so no answer came in time. We took three steps. The
first was enough for 3 stations. With 14, no run that we saw to its end had succeeded before the last.

1. A boat leaves repeats to the kernel, and its first three connects live 10 s.
2. Other dials give way for as long as a slow one may be waiting behind their answers.
3. A new caller gets one SYN, and only in the first wave. Each had been adding a connect to every flight, with seven.

**It is not wholly cured.** With 14 stations and outages of 15, 21 and 26 s, the first run had not connected 55 s after the link came back, and the others
had their roots in 24 and 25 s. We did not trace that one. By arithmetic, twelve flights of a serving boat still offer somewhat more than the link carries, so one missed
answer can start a jam. [A budget of SYNs for the whole node](bugs/dials-jam-a-thin-link.md) was tried later, and undone. A boat that remembers a thin link dials three at most.

The price is that a boat which is left to itself finds a link that has come back up to a second later. A `sync` still sends a SYN at once.

**BBR filled the modem's queue.** It sent all of a 14 kB upload in 5 s, which the link took 50 s to carry. The boat's acknowledgements waited
behind that, so the station's few notices were sent three times and then stopped. After 25 s of silence the boat dialled again, into the same queue. A
larger upload would have been given up. On a thin link a tether now keeps on its way what was acknowledged in the last two lags. The link stays full: 63.6 s
and 21.6 kB, against 61.7 s and 23.1 kB.

**Tickets.** Go's own ticket carries the client's certificate, down once and up each time, which saves next to nothing. Ours is 12 bytes that name a
session in the station's memory. That also keeps a session from outlasting an upgrade with the versions that it showed. Go resumes no session whose
certificate has expired, so ours no longer ends in 1970. `VerifyConnection` runs for a resumed session too, and with it the roster's check.

## What it costs a good link
`bench portcall` on a quiet machine, the two builds in turn, three runs each. Several cases ran side by side, on their own cores.

| Slowest call, s | Before | After |
|---|---|---|
| `quick`, at 150 to 300 ms | 11.1, 11.5, 10.8 | 10.9, 10.3, 10.6 |
| Its slowest small call of four | 1.6, 1.6, 1.7 | 1.3, 1.9, 1.6 |
| `starlink` | 15.5, 13.7, 13.6 | 13.9, 14.1, 13.0 |
| `vsat` | 31.8, 31.4, 31.2 | 37.2, 36.0, 33.6 |

**VSAT's call is slower.** Its `sync` takes the same, and the query 2 to 5 s more, for 370 kB less. The likely cause is that it is sent no padding, so
its download starts cold. We did not separate that from the tether. `sync FILTERS` opens the downlink with data that is wanted.

## Other ways of breaking
Real processes behind a proxy, with transfers of 400 to 460 kB. The figures are bytes beyond those of an unbroken one, with handshakes.

| The link or process | Upload | Many records | A large record |
|---|---|---|---|
| Closes every 20 kB | +13% | +7% | +9% |
| And then refuses for 2 s | +9% | +7% | |
| The boat is killed at 250 kB | +3% | +9% | +5% |
| The station is killed | +4% | | +1% |

Three of those found faults. A tether gave up at the first refusal, so it never got its proof that the link comes back. A redial hung in a handshake that
the next outage had swallowed. And a killed boat had its start, but had lost the unflushed nodes that lead to it, and fetched 62% more.
A slow download now flushes once a second. A link that falls silent for 12 s after every 20 kB also finishes, in one command.

## The count of bytes
The kernel counts each socket's data, repeats and packets. We add the headers, unanswered SYNs and the close. It can't see incoming
packets that came twice, or after the close. On Iridium the report is 90% of the link's count, or 80% when other stations were dialled in vain.

## Stream ids
A connection leaves the pool 2^20 requests before the end, and closes with its last stream. The test sets net/http's own counter.

## Tests that changed
- `TestKnownBugAnUploadOnAThinLinkOutlastsAShortTimeout` is now an ordinary test, with the same link and timeout.
- `TestARunAndItsReuse` compares a sync's count with the bytes that its link was offered, and a tenth more. The count now has lost packets in it.
- `TestRecordsGoInOneWrite` and one call of `newStream` follow new signatures.
