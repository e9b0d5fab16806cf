# Verify where the data lies, and against the commits

**The problem.** `verify` fetched the whole root to one peer: 125 GB for 200 million records, going by 625 bytes a record.
And it couldn't tell a made-up root from a true one, as long as it was well formed.

## Decisions

**Sums, so that no record moves.** A document's index entries lie on other stations. Sending them there would cost as much as
loading the atlas again. Each segment yields a count and a sum of prints instead, and the sums must cancel
([protocol](../docs/protocol.md#checking-a-root)). The same code runs on one peer, with another crew.

**A secret key for each pass.** With a fixed hash, whoever makes a root can search for entries whose sums cancel. The key is drawn
after the root is named, so a universal hash under AES is enough, in place of the salted SHA-256 that was used before. It is no
defence against a custodian that lies about its sums; `--commits` is.

**Sums by range first; look closer only on failure.** A sum for every index segment would find the place in one pass, but a
document segment with random ids owes something to nearly each of them. So the first pass has one sum a range, and each later
pass cuts the wrong spans into 128. Those passes read all documents again.

**Shares are dealt out, not pulled.** Largest segment first, to the custodian with the least so far: one request a station, whatever
the round trip. What fails is dealt out again when the pass has ended. A slow station therefore sets the time, and isn't hedged.

**Any member may ask.** A reader can already have the stations read everything, with `query --scan`. A limit at the station that is
asked would be passed by asking another. So the bound is at the custodian: all checks share its turns, and rest four times as long
as they worked while it has calls to serve.

**`--commits` is the ordinary settle,** from the empty root or a trusted one, and a comparison of two hashes. It isn't spread out: its
point is not to trust the stations. At full size only `--since` is of use.

## Measured

A million records (`tools/gen records --records 1000000`) on one station, with `taskset -c 0`, on a shared machine; one run each.

| Build | Command | CPU seconds |
|---|---|---|
| 8dc221c | `verify` | 13.6 |
| 42ae0cf | `verify --ashore` | 10.4 |

Each node is now read once and not twice, and a leaf that the canonical builder reproduces isn't hashed again. Of what is left,
42% is reading, decompressing and hashing the nodes, 18% validating the records, and 18% the prints. We expected the prints to
vanish from the profile; there are six for each record. By that figure, 200 million records are about 8 s on each of 250 stations.

`upkeepcost --stations 90 --roots 1500 --boats 4 --records 200000 --segment-bits 4` on f0c05f2 has about 50,000 segments, as the full
size has. `verify --ashore` took 1.4 s on loopback: 0.09 s of CPU on the median station, and 0.57 s on the busiest.

## What went wrong

The test of a damaged copy flipped a bit in the packs of a running station, and failed once under load. The likely cause is that the
station now finds and mends a shipped copy by itself. The test now plants the bad copy in a root that only `verify` reads.
