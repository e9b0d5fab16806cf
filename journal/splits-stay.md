# A segment that splits off stays with its group

One new key in 16,384 is an anchor, and its hash used to pick its group. So each took about 16,384 old entries to three
other stations: an old entry moved for every new one. A trial at `5e6d719c` found that those segments were 55% of the
bytes copied for a survey call, and 38% for a scattered one. [The protocol](../docs/protocol.md#homes) has the rule.

## What it gains by itself
`bench portcall --case quick --stations 12`: two calls of 100,000 edits, beside the commit before. These are single runs.
Bytes differ by up to 13% between runs, as the stations' keys and the epochs do, and CPU by more.

| | Between stations, MB | CPU in all, s | Disk at rest, MB |
|---|---|---|---|
| Survey | 319 → 271, and 240 in another run | 18.4 → 15.6, 15.0 | 1,745 → 1,551, 1,470 |
| Scattered | 559 → 418, 382 | 29.0 → 24.1, 20.4 | 2,292 → 2,080, 1,982 |
| A hot species and bay | 250 → 215 | 14.8 → 12.6 | |
| Moved ranges | 294 → 286 | 14.5 → 15.9 | |

A build with no limits, in which every split stays, sent 227 and 374 MB beside those second runs. So little is left
there. Moved ranges gain nothing beyond the noise. Their segments merge as well as split, but the cause was not looked for.

## Which splits stay
A throwaway loop over `growingAtlas`, in `member`'s tests, tried the limits at 250 stations with four copies. A fiftieth of
the first segments are hot. Each cell has the splits that moved; the fullest station; and the fullest in the hot part.

| Most segments with one home | 48,000 double evenly | Half of that growth is hot | 11,400 grow to 730,000, a tenth of it hot |
|---|---|---|---|
| 1, as before | 100%; 1.15; 1.75 | 100%; 1.13; 1.21 | 100%; 1.07; 1.17 |
| 8 | 1%; 1.15; 1.98 | 17%; 1.18; 1.34 | 35%; 1.10; 1.28 |
| **16** | 0%; 1.15; 1.98 | 15%; 1.16; 1.47 | 29%; 1.10; 1.26 |
| 32 | 0%; 1.15; 1.98 | 11%; 1.17; 1.53 | 26%; 1.11; 1.34 |
| Any, but no station 5% over | 0%; 1.15; 1.98 | 8%; 1.17; 1.55 | 1%; 1.12; **2.66** |
| No limit at all | 0%; 1.15; 1.98 | 0%; 1.38; 2.33 | 0%; 1.38; 3.55 |

We had guessed that the limit on a station's load would do. It evens out the disks, but ever longer ranges end up on
one group, and a bay that the boats crowd into is then built by a few stations. **So in an atlas that has grown many
times over, three splits in ten still move.** With a limit of K that share tends to 1 / (1 + 1/2 + … + 1/K), so a higher
one gains little. The limit on load matters in small atlases: from 50 segments to 1,000 at 16 stations, 1.16 against 1.27.

A piece with over four new rows for each old one goes by its hash. That spreads a first load and a boat's survey.

## Its cost at 730,000 entries
The map takes 17 MB of memory and 12 MB of disk, and is rebuilt in 0.2 s. `Custodians` takes 0.27 µs. A station that
lacks one entry pulls it in 5 round trips and 2 kB at most, and 3,000 in 15 and 1.5 MB. An entry outlives its anchor,
which is 16 bytes for every 16,384 keys that are deleted.

## What was decided against
These were reasoned, and not built.

| Option | Why not |
|---|---|
| A rule without state, such as rarer anchors that start regions | Whatever starts a region moves half of one, which comes to the same bytes |
| Sending the entries with the vote | Roots are also learned from pings, answers and catching up, so the comparison is needed anyway. Sent by themselves, they arrive while the stage is built |
| Having the witnesses agree on the map | A wrong entry only costs time |
| Giving two segments that merge the home of the larger | One of them must move, and this would save half of that at best. But the anchor's older versions would move too. An anchor that goes from a family moves nothing, and the runs with no limits, which have next to no moves, bound the rest for surveys and scattered calls |
| An entry for every anchor, so that none is ever placed twice | A pin in memory does that, and is neither saved nor sent |

## The guards
| Without | This fails |
|---|---|
| Pinning the anchors that a repair pass has gone by | `TestHomes_ThatComeLateAndDifferMoveTheSegment`: `all_copies` is true while the new custodians have nothing |
| Vouching only for segments in one's own custody | `TestHomes_OnlyCustodiansVouchForASegment`: a copy is dropped on the word of stations that may drop theirs |

The simulator has a roster of its own, without homes. Real partitions meet them only in the checker's campaigns.

`TestSegmentsThatWereNotCopiedBeforeARestartAreFoundWithoutASearch` needs a segment that was built outside its group. It
pins its new anchors first, so that they go by their hashes. It asserts what it did.
