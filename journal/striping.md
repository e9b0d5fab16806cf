# Striping a distant boat's connection

*This describes [a trial](trials/faster-calls.md) whose code is not in the product.*

## The problem
At 300 ms and 0.5% loss, a call's upload took 9.5 s where its link needs 7.1, and its query 4 s where the link needs 2.1.
TCP starts with ten packets, and the downlink holds 1,300. With that loss a large window loses a packet in most round trips, and
[grows by 1.4 times a trip](the-critical-path.md#what-failed). A program can't set the first window. It can have several.

Every figure here is from one machine at loads of 40 to 230, with the variants side by side on [emulated links](emulated-links.md) of 50/10 Mbit/s.
A first run with 130 links at once overloaded the emulator, and was thrown away.

## Bare TCP first
A throwaway sender dealt pieces of 14 KB to open connections. Downloads followed 372 KB of padding. Pairs are the median and the worst of 7, at 300 ms.

| Connections | 8.3 MB up, s | MB offered | 11.5 MB down, s | MB offered |
|---|---|---|---|---|
| 1 | 8.9, 9.5 | 9.4 | 3.9, 4.5 | 12.7 |
| 1, its window opened by 1,000 packets of one byte in place of padding | | | 4.1, 5.0 | 12.8 |
| 4 | 7.9, 8.6 | 11.2 | 3.3, 3.7 | 12.5 |
| 8 | 7.6, 8.0 | 11.6 | 3.1, 3.8 | 12.8 |
| 16 | | | 2.9, 3.0 | 13.4 |
| **8, with one bound on what they have on its way** | 7.7, 8.7 | 9.1 | 3.0, 3.2 | 12.5 |

Each BBR takes the link for its own, so without the bound a quarter of an upload is sent twice.

## What was built
The stripes lie [under TLS](trials/faster-calls.patch). So every stream gains, and a subflow costs no handshake but TCP's. Separate HTTP/2
connections would each have cost 3 KB and a round trip more, and uploads, parcels and walks would each have had to deal out their own bytes.
A transport of our own over UDP could do better still, but would cost CPU for every packet, and was not tried.

A lost subflow ends the connection, and the call resumes as after any cut. Sending its stripes again on another would need acknowledgements of our own.

| The link package alone, at 300 ms, with the dial; medians of 5 | Up, s | Down, s | MB up: delivered, offered | MB down |
|---|---|---|---|---|
| One connection | 9.8 | 4.2 | 8.80, 9.46 | 12.63, 12.90 |
| Striped, with an earlier first flight of eight stripes | 9.1 | 3.1 | 8.96, 9.20 | 12.58, 12.63 |
| That, with 784 KB of padding, which was not taken | 9.0 | 2.9 | 8.99, 9.40 | 13.06, 13.14 |

[Whole calls](round-trips.md) agree. **A boat's delivered bytes up rise by about 0.1 MB, or 1.2%,** as eight connections acknowledge a download more often than one.
Delayed acknowledgements halved that. It offers its link fewer, as less is dropped, and its bytes both ways together fall.

| At 280 ms, with 3 MB up; medians of 4 | Down, s | MB up, delivered |
|---|---|---|
| One connection | 3.8 | 3.29 |
| The station sends on 2 subflows | 3.8 | 3.31 |
| On 4 ([patch](trials/fewer-subflows.patch)) | 3.5 | 3.34 |
| On 8, and on 3 once the rate is 24 Mbit/s | 3.4 | 3.34 |
| **On 8** | 3.1 | 3.38 |

So the download's gain can't be had without those bytes.

## What went wrong on the way
- **Leaving the first subflow unbounded** was meant to make striping never worse than one connection. It overflowed the queue, and 10.5 MB were offered for 8.3.
  It is free only once the rate has fallen and the round trip has risen, as on a shared link.
- **Beside a prefetch, uploads stood still for up to 2.5 s.** Clumps of acknowledgements doubled the measured rate, and the first subflow was then freed while the others had
  packets to repeat, which its overflow dropped again and again. A full link is now measured by whole round trips, and the others drain first. The longest pause of five such uploads was 0.9 s.
- **A bound that opened again whenever the queue had drained** swung between overflow and none. It now opens only if the rate rises by a quarter.
- **A first flight of eight stripes** made 600 KB take 7.1 s in place of 5.5 at 1 Mbit/s. With four it takes 5.5, and 200 KB at 200 kbit/s take 9.7 s for 9.5.
  That costs a large upload about 0.2 s.
- **A queue of a quarter of a round trip** overflows before it lengthens that. An upload of 4 MB offered 5.9, where one connection offers 4.9. With losses counted as a full link, it offers 4.4.
- **Eight last packets.** One small query took 1.3 s in place of 0.6, probably as the loss of a subflow's last packet is found only by a timer. An empty frame now follows each.
- **Late packets cost the benchmark two round trips.** It cuts a boat's link just after a fetch. Anything that the boat sends then stays unacknowledged, TCP backs off,
  and the call must dial again. We had added three such packets: a delayed window update, an empty frame on the first subflow, and the reset of a stream whose end came
  after its last bytes. None was needed. A boat that has really been away dials in any case, so add two round trips to the benchmark's figures for it.
- **A hello that was sent again on a new connection** shared a frame of 16 KiB with the first block, and was read a round trip late.
- **Leaving unstriped the connections for referred parcels** left a boat that was later sent on to such a custodian with one subflow: 9.0 s up and 3.9 down. They are striped, and only open no others by themselves.

## Limits
Under 80 ms there is little to gain. Over 400 ms a link is mostly a satellite's, and too thin. Links whose rate or round trip wanders, and real firewalls and NATs, were not tried.
A new subflow is used only once its ticket is answered. The tables above were made without that wait, which costs a small upload on a new connection a round trip.
But behind a firewall that drops subflows, each process would otherwise stall once for 10 s.
The campaign's links have no delay, so it doesn't stripe. Two runs of the checker passed with a build that stripes at any distance.
