# Emulated links: a whole fleet on one machine

## The problem
The benchmark needs every boat on its own lossy link and every pair of stations at its own distance, with the kernel's TCP
meeting real packets. The first emulator joined one namespace to the host, so it could not put stations apart, and it used
about 6 CPU-seconds for each 100 MB at 50 Mbit/s: a third of a core for each busy boat, taken from the peers being measured.

## What was tried
`tools/internal/netem` gives each peer an unnamed namespace with one TUN device, and routes between them in user space.
Unnamed namespaces vanish with their processes, so no crash leaves anything behind.

`sudo go test ./tools/internal/netem -run '^$' -bench Boats` has 16 boats fetch 50 MiB each over the standard link
(150 ms, 50/10 Mbit/s, 0.5% loss). CPU includes both ends of each transfer. Five runs each, on a busy virtual machine:

| Forwarding | CPU-s per 100 MB | Slowest of 16, s |
|---|---|---|
| A reader and a timer for each port, woken by each packet | 3.7-3.9 | 10.9-15.9 |
| A few pumps, each serving several ports every millisecond (chosen) | 1.6-1.9 | 11.0-13.4 |

The wrong guess was that the cost lay in reads and copies. Segmentation offload, which hands over up to 64 KB at a time, did
not help a single link (6.8 CPU-s per 100 MB against 5.6). The cost is in waking threads: two idle pumps use 0.16 of a core.
Sleeping in `nanosleep` instead of `time.Sleep` was worse (0.24). So one link alone is no cheaper than before; many share the wakes.

Offload stays because links between stations, which have no loss or rate, pass a burst as one write while TCP still counts
1,500-byte packets. A large MTU would be as cheap, but would flatter slow start.

## The price
A packet may wait a millisecond to be read and another to be delivered. With either forwarder, the slowest of 16 plain TCP
transfers takes from 11 to 16 s where the rate alone allows 8.7, so some of a port call's p99 is TCP's own.
