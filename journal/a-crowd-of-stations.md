# What grows with a fleet of 250

## The problem
With 250 stations and 3,750 boats on one machine, `d3ab02e9` lost nothing, but five things grew: a lone call of ten edits cost the fleet
1.8 s of CPU, a restart moved 9 GB, an idle sequencer took 17% of a core and 518 MB, 2,000 tags halved the calls a second, and forming was dear.
Seals and the two sides have come since, so it was measured again at `b71303fa`.

All runs are of real processes with one thread each, on loopback, with folders in memory, 50,000 records and 8 segment bits. All but seven stations
had `GOGC=100`. They had eight cores, **which other builds and tests shared,** on a machine whose load was 50 to 130. Each figure is of one run.
Bytes and requests can be trusted. CPU differs by a third from run to run, and calls a second by more.

| 250 stations, 100 boats | `b71303fa` | Now | Aim |
|---|---|---|---|
| Restart: MB / CPU s | 5,126 / 537 | 273 to 433 / 257 to 347 | Under 1,000 MB |
| The same with 3,750 boats: MB | 8,980 at `d3ab02e9`, with 1,000 | 501 | |
| Forming: MB / CPU s | 5,363 / 1,277 | 1,198 / 435, and 1,781 / 698 on full cores | |
| Idle sequencer: MB | 492 | 113 to 127 after a restart, and 218 after 3,750 joins | 250 |
| Idle sequencer: % of a core | 15 | **10.5 to 12.7** | 5 |
| Idle station: MB / sockets / % of a core | 77 / 999 / 1.0 | 32 / 530 / 0.5 to 0.7 | |
| A lone call: CPU s | 1.0 | **0.84,** and 1.1 to 1.7 when the cores were full | 0.4 |
| 64 calls at once: calls a second / CPU ms each | 27 / 242 | **39 / 167** | Four times as many |

| 32 stations, 2,000 boats; two storms each | `b71303fa` | Now |
|---|---|---|
| Calls a second, before the tags / after | 74, 75 / 44, 40 | 115, 115 / 134, 122 |
| A call's CPU ms, before / after | 61, 65 / 121, 128 | 44, 44 / 39, 43 |
| A tag's CPU ms, first quarter / last | 40 / 65 | 18 / 20 |
| Restart: MB | 1,513 | 57 |

The tags' cost is now less than the noise. By its requests it is seven in 24, which read one note each and flush nothing.

## Each change
| Change | Cause | Its own gain |
|---|---|---|
| No padding in a large fleet, but between witnesses | Each station echoed 16 MiB to open its windows, if a peer was 3 ms away. A busy machine is that far from itself | Nearly all of the 4.7 GB in a restart with 100 boats |
| One connection for each ordered pair. Small requests borrow it until they must share it | Two were kept, and called on every two minutes | Half the handshakes, sockets and goroutines: about 250 CPU s of a restart. With the padding, 40 MB a station |
| Claims, tokens and tagged roots are compared in 64 buckets | Every inventory carried all claims, and the first after a start all tokens, from each witness | Most of 1,513 MB to 57, with 2,000 boats. The padding of 32 stations is in that too |
| Outlines of claims and tokens in memory. A repeated claim is no change | `Records` read both again after every sync of a tagged boat | The second table |
| The gap between repair passes doubles, up to 16 s, while the roster keeps changing | Each change had each station take an inventory of six witnesses | Forming: 142,000 inventories to 18,000, and 2,716 MB to 1,198 |
| The sequencer looks at all stations four times a second, and not for each ping. Its tick rates each once | Both were the square of the fleet | A quarter of its idle profile became a tenth |
| A calm peer gives its garbage back | A sequencer never allocated little enough to count as idle | 448 MB to 218, with 85 in use |
| Two roots of one line are ordered by their stamps, both ways | That the older did *not* hold the newer was shown by comparing logs | 8% of a bystander's profile became 2% |
| In a large fleet a station's own head follows every 5 s, or when it is read | A flush and a new restart marker for each root | 7% of that profile became 0.4% |

**What the padding bought.** 67 kB for each pair saved about two round trips on the first transfer after a start. But a stage of a large epoch
crosses a hundred connections at once, whose first windows are 1.4 MB together. That was not measured over delayed links.

**What borrowing risks.** The first small request that meets a large transfer waits behind it, for what the socket holds: about 50 ms and the link's queue.
The streams to the sequencer and of the broadcast never borrow. Fleets of up to 24 keep both connections, as before.

**A loss of power everywhere** is harder than a restart, as each witness must then hear all stations in one go. With 3,750 boats and full cores, that had not
happened after four minutes and 2.1 GB. The others took all records from the witnesses again at each try, and sent each other all their roots. Now they leave a witness
alone until it has caught up, and first compare a sum. With 100 boats a sync was then fresh after 77 s, and it took 607 MB. That is not the same size, so it doesn't show the
gain, and every pair of stations still makes a request or two.

## What was tried, or thought of, and left
| Option | Why not |
|---|---|
| A cache of top nodes for the copier ([the patch](trials/copier-top-cache.patch)) | It saved under 2% of a station's work, as the new nodes are the dear ones. A real top tree would not fit |
| Small connections only on demand | Nearly every small call among 250 would pay two round trips for a pair that had not met |
| A station answers a repeated claim by itself | It could miss a withdrawal of a moment ago. Asking is cheap now |
| One pulse a second while idle | The sequencer would notice silence half as quickly |
| Gather roots for a second at the leaves of the broadcast | A call's station and its owners need the last root's nodes at once, and a truly lone call gains nothing |
| Believe the sequencer's hints of what a root changed | A custodian would report a share as whole on one station's word |

**Wrong guesses.** That comparing logs was a quarter of a bystander's work: with 100 writers it was 8%. That one cause would be found for a lone call: there are seven.
That `history.Marshal` writes a map in order: a claim of two tags then had two hashes, which `TestMirror` found on its third run.
The first gap for repair passes looked at the roster before its sleep, saw no change, and did nothing.

## What bounds the rest
A station that has no part in an epoch spends about 3 ms on its root, with cold caches. Of its profile, with what it does when idle:

| | % |
|---|---|
| Collecting garbage, much of it from the next row | 20 |
| Comparing the top tree with the last, to find that none of the new segments is its own | 15 |
| Waking up | 10 |
| Decoding the broadcast, and checking the seal | 10 |
| A repair pass | 5 |
| Saving the root; seeing that it has the top tree | 4; 3 |

And few have no part. Ten edits change some 25 segments, which two stations build and two more copy: 47 to 60 requests for copies, and about a third of the fleet.

- **Next, put the changed anchors' hashes in the seal.** Both leads know them. A station could then tell in microseconds, on two stations' word, that a root
  is none of its business, and needn't read the top tree or make a pass. That is about half of its cost.
- **The idle sequencer** hears 500 pulses and makes 80 pings a second, through HTTP/2 and TLS, and no part of that is over a tenth. To reach 5%, have each station
  of the broadcast's tree gather its followers' pulses. That takes care, as a silent parent must not silence them.
- A restart still lists every retained root to each station, from six witnesses, at about 110 bytes. With 10,000 that would be 1.6 GB.
- With 3,750 boats calling and other work on the same cores, the sequencer once answered nobody for 30 s. It was replaced, came back, and ten first calls timed out.
  A process among 300 that want eight cores gets less than an idle sequencer needs, but that was not shown to be the cause.

In that run no call failed under the faults, and the worst took 18.7 s, where `d3ab02e9` had 8.8 on ten cores of its own. No limit for noticing a fault was changed,
but the two builds were not compared on the same cores.

## Tests
`TestCrowd_*` in `test/e2e/station`, `TestMirror`, `TestBorrow`, `TestTwoRootsOfOneLineAreComparedWithoutTheirLogs` and `TestWorthCollecting`. No fault test was changed.

**No test is expected to fail for this,** as the silent sequencer and the slow catching up showed only among thousands of real boats.
